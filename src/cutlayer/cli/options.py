"""Options that several commands share."""

import math
import os
from pathlib import Path
from typing import Any

import click


class Number(click.FloatRange):
    """A finite number in a range; FloatRange alone accepts NaN."""

    name = "number"

    def convert(self, value: Any, param: Any, ctx: click.Context | None) -> Any:
        if math.isnan(number := super().convert(value, param, ctx)):
            self.fail(f"{value} is not a number.", param, ctx)
        return number


def preserve_directory_owner(
    context: click.Context, parameter: click.Parameter, directory: Path | None
) -> Path | None:
    """A command under `sudo` must leave no file that the service's own user cannot read."""
    if directory and os.name == "posix" and os.geteuid() == 0:
        from cutlayer.system.ownership import preserve_owner

        context.with_resource(preserve_owner(directory))
    return directory


admin_option = click.option(
    "--admin",
    "admin_directory",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    callback=preserve_directory_owner,
    help="DIR/admin of `cutlayer init DIR`.",
)
state_option = click.option(
    "--state",
    "state_directory",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    callback=preserve_directory_owner,
    help="The directory of this client's key and certificate, which `join` writes.",
)
proxy_option = click.option(
    "--proxy", metavar="URL", help="HTTP CONNECT proxy.  [default: HTTPS_PROXY]"
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")
