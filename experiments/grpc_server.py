"""A baseline server: one PyTorch tail behind gRPC and mutual TLS, with no durability.

It is tuned as far as a plain server can be: cutlayer's malloc thresholds, raw safetensors bodies
instead of protobuf fields, a fused optimizer, and transport that overlaps the computation.
`experiments.grpc_comparison` starts it.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import grpc
import safetensors.torch
import torch
from torch.nn import functional

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.reference.model import build_tail
from cutlayer.system.runtime import tune_process

SERVICE, METHOD = "tail.Tail", "Train"
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.http2.max_frame_size", (16 << 20) - 1),
    ("grpc.http2.lookahead_bytes", 8 << 20),
]
HANDLER_THREAD_COUNT = 4


@click.command()
@click.argument("server_directory", type=Path)
@click.option("--threads", "thread_count", default=1, help="PyTorch's threads.")
def main(server_directory: Path, thread_count: int) -> None:
    """Serve on a free loopback port, and print that port."""
    tune_process()
    tail = build_tail()
    optimizer = torch.optim.Adam(tail.parameters(), fused=True)
    # One compute thread orders the steps and keeps one OpenMP team.
    compute_thread = ThreadPoolExecutor(
        1, initializer=torch.set_num_threads, initargs=[thread_count]
    )

    def train(activations: torch.Tensor, labels: torch.Tensor) -> dict[str, torch.Tensor]:
        optimizer.zero_grad()
        loss = functional.cross_entropy(tail(activations.requires_grad_()), labels)
        loss.backward()
        optimizer.step()
        return {"gradient": activations.grad, "loss": loss.detach()}

    def handle_step(body: bytes, context: grpc.ServicerContext) -> bytes:
        tensors = safetensors.torch.load(body)
        return safetensors.torch.save(compute_thread.submit(train, **tensors).result())

    directory = ServerDirectory(server_directory)
    credentials = grpc.ssl_server_credentials(
        [(directory.key_file.read_bytes(), directory.certificate_file.read_bytes())],
        directory.server_ca_file.read_bytes(),
        require_client_auth=True,
    )
    handlers = {METHOD: grpc.unary_unary_rpc_method_handler(handle_step)}
    server = grpc.server(
        ThreadPoolExecutor(HANDLER_THREAD_COUNT if thread_count > 1 else 1),
        [grpc.method_handlers_generic_handler(SERVICE, handlers)],
        options=CHANNEL_OPTIONS,
    )
    port = server.add_secure_port("127.0.0.1:0", credentials)
    server.start()
    print(port, flush=True)
    server.wait_for_termination()


if __name__ == "__main__":
    main()
