"""Structured logs: one JSON object a line, on standard error."""

import logging

from pythonjsonlogger.json import JsonFormatter


def configure_logging(process_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(
        JsonFormatter(
            ["levelname", "name", "message"],
            rename_fields={"levelname": "level", "name": "logger"},
            static_fields={"process": process_name},
            timestamp=True,
        )
    )
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    # uvloop reports an error when a TLS connection is aborted with a read pending.
    logging.getLogger("asyncio").addFilter(
        lambda record: not record.getMessage().startswith("Fatal error on SSL protocol")
    )
