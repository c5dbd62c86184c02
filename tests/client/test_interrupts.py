"""KeyboardInterrupt at every point of a blocking call at which CPython can run a signal handler."""

import concurrent.futures
import gc
import itertools
import sys
import threading

import pytest

from cutlayer import AsyncClient

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def run_with_interrupt(function, event_index):
    """Interrupt the entry of a Python function or the return of a C function, by its index.

    Return None after the interrupt, or the result of a call that has too few of those events.
    """
    indexes = itertools.count()

    def handle_event(frame, event, argument):
        if event in ("call", "c_return") and next(indexes) == event_index:
            raise KeyboardInterrupt

    # Python would ignore an interrupt in a finalizer.
    gc.disable()
    try:
        sys.setprofile(handle_event)
        return function()
    except KeyboardInterrupt:
        return None
    finally:
        sys.setprofile(None)
        gc.enable()


@pytest.mark.parametrize("method", ["train_step", "submit_step", "start_step"])
def test_step_trains_once_wherever_it_is_interrupted(client, make_batch, monkeypatch, method):
    def send_step():
        return getattr(client, method)(None, None, timeout=60)

    encode_step, instance = AsyncClient.encode_step, client._get_instance()
    monkeypatch.setattr(AsyncClient, "encode_step", lambda *_: batch)
    for event_index in itertools.count():
        batch = encode_step(instance, *make_batch(1))
        first_result = run_with_interrupt(send_step, event_index)
        result = first_result or send_step()
        if method == "start_step":
            result = result.result(60)
        assert result.step_id == event_index + 1
        if first_result:
            break
    assert event_index > 10 and client.get_session().last_step_id == event_index + 1


def test_future_can_be_read_again_wherever_the_read_is_interrupted(client, make_batch):
    for event_index in itertools.count():
        future = client.start_step(*make_batch(1))
        first_result = run_with_interrupt(future.result, event_index)
        assert future.result(60).step_id == event_index + 1
        assert concurrent.futures.wait([future], 60).done
        if first_result:
            break


def test_lock_that_an_interrupted_wait_has_left_held_blocks_no_call(client, make_batch):
    future, is_called = client.start_step(*make_batch()), threading.Event()
    with future._condition:
        future.add_done_callback(lambda _: is_called.set())
        assert future.result(60).step_id == 1 and future.done() and is_called.wait(60)
        assert client.train_step(*make_batch()).step_id == 2
