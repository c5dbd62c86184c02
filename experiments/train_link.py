"""Run `cutlayer train` or `cutlayer bench` behind a shaped link with real TCP.

    python -m experiments.train_link train [--mbit 5] [--round-trip-ms 80] [KEY=VALUE[,...]]...
    python -m experiments.train_link bench --mbit 1000 --round-trip-ms 40 -- "--rate 400"

Each argument is a variant: settings for `train`, and options for `bench`. The variants alternate.
It runs in a private network namespace, on the link of experiments.client_link.
"""

import asyncio
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import click
from PIL import Image

from cutlayer.bench.cluster.local import LocalCluster
from cutlayer.bench.cluster.network import restart_in_private_network
from cutlayer.reference.images import SyntheticClinic
from experiments.client_link import LOCAL_HOST, MIRROR_HOST, PacketLink, open_tunnel

QUEUE_SECONDS = 0.2


def route_through_link(ports):
    port_list = ", ".join(map(str, ports))
    rules = f"type nat hook output priority 0; tcp dport {{ {port_list} }} dnat to {MIRROR_HOST};"
    subprocess.run(["nft", f"table ip link {{ chain output {{ {rules} }}; }}"], check=True)


def write_images(directory, image_count):
    (directory / "images").mkdir()
    lines = ["image,label"]
    images, labels = SyntheticClinic(0).generate_samples(range(image_count))
    for index, (image, label) in enumerate(zip(images[:, 0], labels.tolist(), strict=True)):
        pixels = (255 * (image - image.min()) / (image.max() - image.min())).byte()
        Image.fromarray(pixels.numpy()).save(directory / "images" / f"{index}.png")
        lines.append(f"{index}.png,{label}")
    (directory / "labels.csv").write_text("\n".join(lines))


async def run_command(*arguments):
    command = [sys.executable, "-m", "cutlayer", *map(str, arguments)]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    if result.returncode:
        raise click.ClickException(result.stdout + result.stderr)
    return result


async def measure_training(cluster, link, name, variant):
    """Return the rate that a new clinic reports for its first epoch, the final flush included."""
    if variant:
        await run_command("configure", *variant.split(","), "--admin", cluster.admin_directory)
    (state,) = await asyncio.to_thread(cluster.join_clients, [name])
    link.uploaded_bytes = 0
    result = await run_command(
        *("train", "--state", state, "--epochs", 1, "--images", cluster.directory / "images"),
        *("--labels", cluster.directory / "labels.csv"),
    )
    count, rate = map(int, re.search(r"on (\d+) samples, (\d+) samples/s", result.stderr).groups())
    status = await asyncio.to_thread(cluster.admin.get_status)
    assert [client.sample_count for client in status.clients if client.name == name] == [count]
    validation = re.search(r"held-out patients, in ([\d.]+) s", result.stderr)
    return {
        "samples_per_second": rate,
        "samples_per_second_with_validation": round(count / (count / rate + float(validation[1]))),
        "uploaded_bytes_per_sample": link.uploaded_bytes // count,
    }


async def measure_latency(cluster, link, name, variant):
    options = ("--admin", cluster.admin_directory, "--json", *variant.split())
    report = json.loads((await run_command("bench", *options)).stdout)
    pattern = r"samples_per_second|(gradient|latency)_p(50|99)_ms"
    return {key: round(value) for key, value in report.items() if re.fullmatch(pattern, key)}


async def run_variants(cluster, descriptor, link_settings, measure, variants):
    ports = [address.port for address in cluster.addresses]
    link = PacketLink(descriptor, ports, *link_settings)
    cluster.admin.close()
    route_through_link(ports)
    for index, variant in enumerate(variants):
        report = await measure(cluster, link, f"rural-{index}", variant)
        click.echo(json.dumps({"variant": variant} | report))


@click.command(help=__doc__)
@click.argument("command", type=click.Choice(["train", "bench"]))
@click.argument("variants", nargs=-1)
@click.option("--mbit", default=5.0, help="In each direction.")
@click.option("--round-trip-ms", default=80.0)
@click.option("--loss", default=0.0, help="Share of the packets, in each direction.")
@click.option("--images", "image_count", default=2000)
@click.option("--repeats", "repeat_count", default=3)
@click.option("--sysctl", "sysctls", multiple=True, help="Such as tcp_congestion_control=reno.")
def main(command, variants, mbit, round_trip_ms, loss, image_count, repeat_count, sysctls):
    restart_in_private_network()
    for name, value in (each.split("=") for each in sysctls):
        Path("/proc/sys/net/ipv4", name).write_text(value)
    descriptor = open_tunnel()
    link_settings = (mbit * 1e6, round_trip_ms / 2000, QUEUE_SECONDS, loss)
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), 3, hosts=[LOCAL_HOST] * 3) as cluster,
    ):
        if command == "train":
            write_images(cluster.directory, image_count)
        measure = measure_training if command == "train" else measure_latency
        variants = repeat_count * (variants or ("",))
        asyncio.run(run_variants(cluster, descriptor, link_settings, measure, variants))


if __name__ == "__main__":
    main()
