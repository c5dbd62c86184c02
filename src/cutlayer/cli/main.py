"""The `cutlayer` command. Each subcommand's module is imported only when it is used."""

import importlib
import os
import sys

import click

from cutlayer.protocol.errors import CutlayerError

_COMMANDS_BY_MODULE = {
    "admin.split": ("split",),
    "server.cluster": ("init", "server", "up"),
    "server.trust_disk": ("trust-disk",),
    "admin.invite": ("invite",),
    "admin.inspection": ("status", "export"),
    "admin.operations": (
        *("suspend", "resume", "invitations", "revoke"),
        *("backup", "restore", "recover", "replace-server", "dashboard"),
    ),
    "admin.releases": ("release", "releases"),
    "admin.history": ("history",),
    "admin.configure": ("configure",),
    "clinic.join": ("join",),
    "clinic.training": ("train",),
    "clinic.finetuning": ("finetune",),
    "clinic.prediction": ("evaluate", "predict"),
    "clinic.onnx_export": ("export-onnx",),
    "clinic.leakage": ("leakage",),
    "clinic.doctor": ("doctor",),
    "erasure": ("leave", "remove", "audit"),
    "bench.demo": ("demo",),
    "bench.benchmark": ("bench", "bench-report"),
}
_MODULE_BY_COMMAND = {
    command: module for module, commands in _COMMANDS_BY_MODULE.items() for command in commands
}
_LINUX_PACKAGES = ("server.", "bench.")
IS_WINDOWS = sys.platform == "win32"


@click.command(context_settings={"ignore_unknown_options": True, "allow_extra_args": True})
@click.pass_context
def _refuse_server_command(context: click.Context) -> None:
    """Not available on Windows."""
    raise click.ClickException(f"`cutlayer {context.info_name}` needs Linux")


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_MODULE_BY_COMMAND)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _MODULE_BY_COMMAND:
            return None
        if IS_WINDOWS and _MODULE_BY_COMMAND[cmd_name].startswith(_LINUX_PACKAGES):
            return _refuse_server_command
        if _MODULE_BY_COMMAND[cmd_name].startswith("clinic"):
            # Read when torch is imported. Threads that spin halve a head's speed on a machine
            # that runs other programs too.
            os.environ.setdefault("OMP_WAIT_POLICY", "PASSIVE")
        module = importlib.import_module(f"cutlayer.cli.{_MODULE_BY_COMMAND[cmd_name]}")
        command: click.Command = getattr(module, f"{cmd_name.replace('-', '_')}_command")
        return command

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except (CutlayerError, OSError) as error:
            raise click.ClickException(str(error)) from error


@click.group(cls=_LazyGroup)
@click.version_option(package_name="cutlayer")
def main() -> None:
    """Split learning with private heads and one shared, replicated tail."""
