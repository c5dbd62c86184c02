"""Programs that end with an open Client, in the main process and in its children."""

import asyncio
import subprocess
import sys

import pytest
import torch

from cutlayer import AmbiguousStepError, AuthenticationError
from cutlayer.transport.blocking import CLOSE_TIMEOUT_SECONDS
from tests.client.steps.test_pending_steps import list_digests, submit_steps, wait_until

BATCHES = [(torch.full((1, 64, 16, 16), float(value)), torch.tensor([0])) for value in range(3)]
PROGRAM = """
import asyncio, contextlib, multiprocessing, os, signal, sys, threading, torch
from cutlayer import AsyncClient, Client

state_directory, method, *addresses = sys.argv[1:]
torch.set_num_threads(1)
client = Client(state_directory, addresses=addresses)

def submit_steps(client=client, is_reported=True):
    for value in range(3):
        client.submit_step(torch.full((1, 64, 16, 16), float(value)), torch.tensor([0]))
    if is_reported:
        print("submitted", flush=True)

def submit_after_main_thread():
    threading.Thread(target=lambda: (threading.main_thread().join(), submit_steps())).start()

def generate_epochs():
    with client:
        yield submit_steps()

async def submit_without_close():
    async_client = AsyncClient(state_directory, addresses=addresses)
    await async_client.submit_step(torch.zeros(1, 64, 16, 16), torch.tensor([0]))
    print("submitted", flush=True)

async def flush_without_close():
    async_client = AsyncClient(state_directory, addresses=addresses)
    await async_client.submit_step(torch.zeros(1, 64, 16, 16), torch.tensor([0]))
    print("submitted", flush=True)
    await async_client.flush()

def run_child(start_method, target):
    child = multiprocessing.get_context(start_method).Process(target=target)
    child.start()
    child.join()
    sys.exit(child.exitcode)

if __name__ == "__main__":
    if method == "main":
        submit_steps()
    elif method == "exit_in_block":
        with client:
            sys.exit(submit_steps())
    elif method in ("exit_in_handler", "failure_in_handler"):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0 if method.startswith("exit") else 143))
        with client:
            submit_steps()
            signal.raise_signal(signal.SIGTERM)
    elif method == "collected_generator":
        next(generate_epochs())
    elif method == "suspended_generator":
        next(epochs := generate_epochs())
    elif method == "block_in_handler":
        try:
            raise KeyboardInterrupt
        except KeyboardInterrupt:
            with client:
                submit_steps()
    elif method == "started":
        for value in range(3):
            client.start_step(torch.full((1, 64, 16, 16), float(value)), torch.tensor([0]))
        print("submitted", flush=True)
    elif method == "asyncio":
        asyncio.run(submit_without_close())
    elif method.startswith("asyncio_flush"):
        asyncio.run(flush_without_close())
        assert method == "asyncio_flush"
    elif method == "exception":
        submit_steps()
        raise ZeroDivisionError
    elif method == "caught_interrupt":
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        submit_steps(is_reported=False)
        with contextlib.suppress(KeyboardInterrupt):
            signal.alarm(2)
            client.train_step(torch.ones(2, 64, 16, 16), torch.tensor([0, 0]))
        print("submitted", flush=True)
    elif method == "collected":
        sys.last_value = ZeroDivisionError()  # An interactive session keeps its last error.
        submit_steps(Client(state_directory, addresses=addresses))
    elif method == "thread":
        submit_after_main_thread()
    elif method == "thread_in_child":
        run_child("fork", submit_after_main_thread)
    elif method != "os_fork":
        run_child(method, submit_steps)
    elif os.fork():
        sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
    else:
        submit_steps()
    unclosed_file = open(f"{state_directory}/buffered", "w")
    unclosed_file.write("saved")
"""
METHODS = [
    "main",
    "collected",
    "exit_in_block",
    "exit_in_handler",
    "collected_generator",
    "suspended_generator",
    "thread",
    "os_fork",
    "fork",
    "forkserver",
    "spawn",
    "thread_in_child",
]


@pytest.fixture
async def exiting_process(mock, tmp_path, method):
    """The program, once it has three pending steps. It reaches the servers by a host name."""
    mock.defers_commits = True
    (tmp_path / "program.py").write_text(PROGRAM)
    addresses = [f"localhost:{address.port}" for address in mock.addresses]
    arguments = [tmp_path / "program.py", (await mock.join()).state.path, method, *addresses]
    process = await asyncio.create_subprocess_exec(
        sys.executable, *arguments, stdout=subprocess.PIPE
    )
    assert await process.stdout.readline() == b"submitted\n"
    await asyncio.sleep(0.3)
    yield process
    mock.may_commit.set()
    await process.wait()


@pytest.mark.parametrize("method", METHODS)
async def test_pending_steps_fail_over_during_the_exit_and_train_once(mock, exiting_process):
    assert exiting_process.returncode is None
    mock.streams[0].disconnect()
    await wait_until(lambda: len(mock.streams) == 2 or exiting_process.returncode is not None)
    mock.may_commit.set()
    assert await exiting_process.wait() == 0
    assert mock.ledger == list_digests(BATCHES)
    async with mock.open_client() as next_epoch:
        for step_id, batch in enumerate(BATCHES, 4):
            with pytest.raises(AmbiguousStepError):
                await next_epoch.submit_step(*batch)
            await next_epoch.submit_step(*batch, step_id=step_id)
    assert mock.ledger == list_digests(BATCHES * 2)


@pytest.mark.parametrize("method", ["exception", "caught_interrupt", "failure_in_handler"])
async def test_restart_repeats_the_steps_of_an_interrupted_program(mock, exiting_process):
    mock.may_commit.set()
    await exiting_process.wait()
    async with mock.open_client() as restarted:
        await submit_steps(restarted, BATCHES)
    assert mock.ledger == list_digests(BATCHES)


@pytest.mark.parametrize("method", ["main", "collected", "fork", "spawn", "collected_generator"])
async def test_lost_steps_set_the_exit_status(mock, exiting_process, method):
    await mock.streams[0].fail(AuthenticationError("suspended"))
    assert await exiting_process.wait() == 120
    if method in ("main", "collected"):
        assert (mock.directory / "state" / "buffered").read_text() == "saved"


@pytest.mark.parametrize("method", ["block_in_handler"])
async def test_block_in_an_interrupt_handler_raises_for_lost_steps(mock, exiting_process):
    await mock.streams[0].fail(AuthenticationError("suspended"))
    assert await exiting_process.wait() == 1


@pytest.mark.parametrize("method", ["asyncio"])
async def test_open_async_client_sets_the_exit_status(exiting_process):
    assert await exiting_process.wait() == 120


@pytest.mark.parametrize("method", ["asyncio_flush", "asyncio_flush_and_crash"])
async def test_open_async_client_is_a_failure_only_after_a_crash(mock, exiting_process, method):
    mock.may_commit.set()
    if method == "asyncio_flush":
        assert await exiting_process.wait() == 0
        with pytest.raises(AmbiguousStepError):
            await mock.open_client().train_step(*BATCHES[0])
    else:
        assert await exiting_process.wait() == 1
        assert (await mock.open_client().train_step(*BATCHES[0])).duplicate


@pytest.mark.parametrize("method", ["started"])
@pytest.mark.parametrize("is_refused", [False, True])
async def test_exit_waits_for_started_steps(mock, exiting_process, is_refused):
    await wait_until(lambda: mock.streams and mock.streams[0].received_ids)
    # Longer than the exit waits for other calls.
    await asyncio.sleep(2 * CLOSE_TIMEOUT_SECONDS)
    if is_refused:
        await mock.streams[0].fail(AuthenticationError("suspended"))
        await wait_until(lambda: len(mock.streams) == 2 or exiting_process.returncode is not None)
    mock.may_commit.set()
    assert await exiting_process.wait() == (120 if is_refused else 0)
    assert mock.ledger == list_digests(BATCHES[is_refused:])
