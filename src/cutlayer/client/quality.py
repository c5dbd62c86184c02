"""Sends held-out scores with a stamp, so that a late attempt cannot replace a later report."""

import contextlib

import msgspec

from cutlayer.protocol.errors import InvalidRequestError
from cutlayer.protocol.quality import (
    QUALITY_PATH,
    REPORT_STAMP_PATH,
    QualityReport,
    StampedReport,
    StampReply,
)
from cutlayer.transport.channel import Channel
from cutlayer.transport.connection import Request, decode_message


async def send_report(channel: Channel, report: QualityReport, timeout: float | None) -> None:
    fields = {name: getattr(report, name) for name in QualityReport.__struct_fields__}
    async with channel.limit_call(f"POST {QUALITY_PATH}", timeout) as call, channel.lock:
        with contextlib.suppress(InvalidRequestError):  # An older server has no such route.
            fields["stamp"] = await channel.send(
                Request("GET", REPORT_STAMP_PATH),
                lambda reply: decode_message(reply.body, StampReply).stamp,
                call,
                is_read_only=True,
            )
        body = msgspec.json.encode(StampedReport(**fields))
        request = Request("POST", QUALITY_PATH, body, {"Content-Type": "application/json"})
        await channel.send(
            request, lambda reply: decode_message(reply.body, type(None)), call, is_read_only=False
        )
