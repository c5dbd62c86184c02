"""Runs one documented example unchanged: interrupted several times, and then to its end.

Batch `index` is one row with the label `first_label` + `index`. Each run is a fork with a new head.
"""

import contextlib
import itertools
import multiprocessing
import signal
import sys

import torch
from torch.utils.data import TensorDataset

from cutlayer import Client, StepConflictError
from cutlayer.reference import images, model

BATCH_COUNT = 200
SIGNALS = [signal.SIGKILL, signal.SIGINT, signal.SIGKILL, signal.SIGTERM, None]


def run_example(source, invitation, first_label, run_index):
    def load_batch(index):
        return dataset[index : index + 1]

    def interrupt_if_due(*_):
        if next(forward_counts) == 7 + run_index and SIGNALS[run_index]:
            signal.raise_signal(SIGNALS[run_index])

    def get_outdated_session(client, **options):
        """The previous run's last two steps commit just after the program has read the ledger."""
        Client.get_session = get_session
        session = get_session(client, **options)
        with Client("state") as previous_client:
            for _ in range(2):
                index = previous_client.get_session().last_step_id
                with contextlib.suppress(StepConflictError):
                    labels = load_batch(index)[1]
                    previous_client.train_step(torch.ones(1, 2), labels, step_id=index + 1)
        return session

    torch.manual_seed(run_index)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    labels = torch.arange(BATCH_COUNT) + first_label
    dataset = TensorDataset(labels[:, None] / labels.max(), labels)
    head, forward_counts = torch.nn.Linear(1, 2), itertools.count()
    head.register_forward_hook(interrupt_if_due)
    model.build_head = lambda: head
    images.SyntheticClinic.generate_samples = lambda _, rows: load_batch(rows[0] // len(rows))
    # Trainer has its own order of batches, and test_trainer.py its late steps.
    if run_index and "Trainer" not in source:
        get_session, Client.get_session = Client.get_session, get_outdated_session
    names = {
        "invitation": invitation,
        "head": head,
        "optimizer": torch.optim.SGD(head.parameters(), lr=1e-3),
        "load_batch": load_batch,
        "batch_count": BATCH_COUNT,
        "file_names": list(map(str, range(BATCH_COUNT))),
        **dict.fromkeys(["dataset", "test_dataset"], dataset),
        **dict.fromkeys(["images", "test_images"], load_batch(0)[0]),
    }
    exec(source, names)


if __name__ == "__main__":
    torch.set_num_threads(1)
    # Creating an optimizer imports much of torch, which the forks then share.
    torch.optim.SGD(torch.nn.Linear(1, 1).parameters())
    source, invitation, first_label = sys.argv[1:]
    for run_index in range(len(SIGNALS)):
        arguments = (source, invitation, int(first_label), run_index)
        process = multiprocessing.get_context("fork").Process(target=run_example, args=arguments)
        process.start()
        process.join()
        print("exit status", process.exitcode, flush=True)
