"""Options that several commands share."""

from pathlib import Path

import click

admin_option = click.option(
    "--admin",
    "admin_directory",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="DIR/admin of `cutlayer init DIR`.",
)
state_option = click.option(
    "--state",
    "state_directory",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    help="The directory of this client's key and certificate, which `join` writes.",
)
proxy_option = click.option(
    "--proxy", metavar="URL", help="HTTP CONNECT proxy.  [default: HTTPS_PROXY]"
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")
