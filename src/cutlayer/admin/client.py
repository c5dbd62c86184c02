"""The admin's requests. This module imports no tensor library."""

import collections
import contextlib
import functools
import math
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import TypeVar

import filelock
import msgspec
from msgspec.structs import replace

from cutlayer.deployment.certificates import (
    get_certificate_fingerprint,
    list_expiry_warnings,
    load_certificate,
)
from cutlayer.deployment.directories import (
    AdminDirectory,
    parse_address,
    store_addresses,
    write_config,
)
from cutlayer.deployment.membership import (
    VERSIONS_PER_GENERATION,
    RegistrySnapshot,
    get_membership_file,
    may_span_recovery,
    merge_evidence,
    read_membership,
)
from cutlayer.protocol.api import InviteReply, InviteRequest, Route, ServerStatus, StatusReply
from cutlayer.protocol.errors import CutlayerError, InvalidRequestError, UnavailableError
from cutlayer.protocol.invitation import (
    Invitation,
    check_client_name,
    digest_secret,
    generate_secret,
)
from cutlayer.protocol.quality import (
    HISTORY_PATH,
    MAX_HISTORY_CLIENT_COUNT,
    HistoryReply,
    HistoryRequest,
)
from cutlayer.protocol.settings import ConfigureRequest, SettingsReply, format_value, parse_value
from cutlayer.transport.blocking import BlockingWrapper, make_blocking
from cutlayer.transport.call import get_remaining_timeout, logger
from cutlayer.transport.channel import Channel, create_caller_context
from cutlayer.transport.connection import LinkOptions
from cutlayer.transport.router import Router

DEFAULT_INVITATION_SECONDS = 7 * 86400.0
MAX_INVITATION_COUNT = 10_000
STATUS_TIMEOUT_SECONDS = 5.0
COMMAND_TIMEOUT_SECONDS = 60.0
"""Covers the first start of a cluster, in which each server compiles its kernels."""

ReplyT = TypeVar("ReplyT")


class AsyncAdmin(Channel):
    """An admin's connection. `call` sends any other control request."""

    def __init__(self, admin_directory: Path | str, *, proxy: str | None = None) -> None:
        self.directory = directory = AdminDirectory(admin_directory)
        routes = [Route(address, 1.0) for address in directory.config.servers]
        context = create_caller_context(
            directory.server_ca_file, directory.certificate_file, directory.key_file
        )
        # The context keeps these certificates, whatever happens to their files.
        self._certificate_expires_at = directory.read_expiry_time()
        self._could_commit = False
        super().__init__(Router(routes, LinkOptions(context, proxy)))

    async def invite(
        self,
        names: Iterable[str],
        *,
        lifetime_seconds: float = DEFAULT_INVITATION_SECONDS,
        replaces_key: bool = False,
        timeout: float | None = COMMAND_TIMEOUT_SECONDS,
    ) -> dict[str, str]:
        """Return an invitation for each name; all commit together. Servers see only digests."""
        names = [names] if isinstance(names, str) else list(names)
        _check_names(names)
        if not 0 < lifetime_seconds < math.inf:
            raise InvalidRequestError(f"lifetime_seconds is {lifetime_seconds}; use more than 0")
        secrets = {name: generate_secret() for name in names}
        digests = {name: digest_secret(secret) for name, secret in secrets.items()}
        create_request = functools.partial(InviteRequest, digests, lifetime_seconds, replaces_key)
        reply = await self.send_command("/admin/invite", create_request, InviteReply, timeout)
        if replaces_key:
            await self.store_membership()
        fingerprint = get_certificate_fingerprint(load_certificate(self.directory.server_ca_file))
        return {
            name: Invitation(name, reply.servers, fingerprint, secret).encode()
            for name, secret in secrets.items()
        }

    async def get_status(self, *, timeout: float | None = STATUS_TIMEOUT_SECONDS) -> StatusReply:
        """Ask a server that has a majority or, if there is none, any server that answers."""
        started_at, could_commit = time.monotonic(), self._could_commit
        status = await self._request_status(timeout)
        if could_commit and not status.can_commit:  # Only this server may have lost its majority.
            with contextlib.suppress(UnavailableError):
                status = await self._request_status(get_remaining_timeout(timeout, started_at))
        stored, revision = self.directory.config.servers_revision, status.servers_revision
        # A recovery can be abandoned, so only a majority decides which side of it is in use.
        spans_recovery = may_span_recovery(*sorted((stored, revision)))
        # The directory that `recover` wrote never belongs to the side before it.
        min_revision = (self.directory.config.min_server_generation or 0) * VERSIONS_PER_GENERATION
        is_current = status.can_commit and revision >= min_revision
        if is_current if spans_recovery else revision > stored:
            self._store_addresses(status)
        warnings = list_expiry_warnings("the admin", self._certificate_expires_at)
        return replace(status, warnings=(*warnings, *status.warnings))

    async def _request_status(self, timeout: float | None) -> StatusReply:
        status = await self.call(
            "GET", "/admin/status", None, StatusReply, timeout, requires_majority=False
        )
        self._could_commit = status.can_commit
        if not status.can_commit and self.server_index is not None:
            self.move_to(self.server_index)  # The next call probes the other servers too.
        return status

    async def get_history(
        self,
        clients: Iterable[str] = (),
        *,
        metrics: Iterable[str] = (),
        since: float = 0.0,
        timeout: float | None = COMMAND_TIMEOUT_SECONDS,
    ) -> HistoryReply:
        """Return the network's series and those of `clients`, from the Unix time `since`."""
        names = (clients,) if isinstance(clients, str) else tuple(clients)
        metrics = (metrics,) if isinstance(metrics, str) else tuple(metrics)
        history = HistoryReply({}, {})
        for start in range(0, len(names) or 1, MAX_HISTORY_CLIENT_COUNT):
            page = names[start : start + MAX_HISTORY_CLIENT_COUNT]
            request = HistoryRequest(page, metrics, since, includes_network=not start)
            reply = await self.call("POST", HISTORY_PATH, request, HistoryReply, timeout)
            history.network.update(reply.network)
            history.clients.update(reply.clients)
        return history

    async def store_membership(self) -> None:
        """Copy the registry to the admin's directory, where `cutlayer recover` finds it.

        A failure is logged, because the command that preceded this call has succeeded.
        """
        path = get_membership_file(self.directory)
        try:
            latest = await self.call(
                "GET", "/admin/membership", None, RegistrySnapshot, STATUS_TIMEOUT_SECONDS
            )
            with filelock.FileLock(path.with_suffix(".lock"), STATUS_TIMEOUT_SECONDS, mode=0o600):
                write_config(path, merge_evidence(latest, read_membership(self.directory)))
        except (CutlayerError, OSError) as error:
            logger.warning("cannot update %s, which `cutlayer recover` reads: %s", path, error)

    def create_failed_status(self, unavailable_reason: str) -> StatusReply:
        """Return the status of a cluster of which no server answers."""
        servers = tuple(
            ServerStatus(str(address), False, False, 0, "", 0, {})
            for address in self.directory.config.servers
        )
        return StatusReply(False, unavailable_reason, 0, 0, 0, servers, ())

    def _store_addresses(self, status: StatusReply) -> None:
        directory = self.directory
        servers = tuple(parse_address(server.address) for server in status.servers)
        self.router.routes = [Route(address, 1.0) for address in servers]
        directory.config = store_addresses(
            directory.config_file, directory.config, servers, status.servers_revision
        )

    async def read_version(self, timeout: float | None = COMMAND_TIMEOUT_SECONDS) -> int:
        """Return the latest committed version, which is the `seen_version` of the next request."""
        return (await self.call("GET", "/admin/settings", None, SettingsReply, timeout)).version

    async def send_command(
        self,
        path: str,
        create_request: Callable[[int], msgspec.Struct],
        reply_type: type[ReplyT],
        timeout: float | None,
    ) -> ReplyT:
        """Read the latest version, and send `create_request(seen_version)`, within `timeout`."""
        started_at = time.monotonic()
        request = create_request(await self.read_version(timeout))
        if timeout is not None:
            timeout = max(0.0, timeout - (time.monotonic() - started_at))
        return await self.call("POST", path, request, reply_type, timeout)

    async def get_settings(
        self, *, timeout: float | None = COMMAND_TIMEOUT_SECONDS
    ) -> dict[str, object]:
        """Return the committed settings by key, such as "merge.learning_rate"."""
        reply = await self.call("GET", "/admin/settings", None, SettingsReply, timeout)
        return {key: parse_value(text) for key, text in reply.settings.items()}

    async def configure(
        self,
        changes: Mapping[str, object],
        *,
        confirm: bool = False,
        allow_eviction: bool = False,
        timeout: float | None = COMMAND_TIMEOUT_SECONDS,
    ) -> int:
        """Commit all `changes` or none, and return a version that has them.

        A string is read as a TOML value. Raises InvalidRequestError for an invalid key or value,
        and without `confirm` for a change that can do harm. `allow_eviction` confirms only that
        cached rows are evicted.
        """
        texts = {
            key: value if isinstance(value, str) else format_value(value)
            for key, value in changes.items()
        }
        reply = await self.send_command(
            "/admin/settings",
            lambda seen_version: ConfigureRequest(texts, seen_version, allow_eviction, confirm),
            SettingsReply,
            timeout,
        )
        return reply.version

    async def export(self, *, timeout: float | None = COMMAND_TIMEOUT_SECONDS) -> bytes:
        """Return the latest committed tail's state_dict as safetensors."""
        return await self.download("/admin/export", timeout)


def _check_names(names: list[str]) -> None:
    if not 1 <= len(names) <= MAX_INVITATION_COUNT:
        raise InvalidRequestError(
            f"there are {len(names)} names; invite 1 to {MAX_INVITATION_COUNT} at a time"
        )
    for name, count in collections.Counter(names).items():
        check_client_name(name)
        if count > 1:
            raise InvalidRequestError(f"name {name!r} occurs {count} times; names must be unique")


class Admin(BlockingWrapper[AsyncAdmin]):
    """The blocking form of AsyncAdmin."""

    def __init__(self, admin_directory: Path | str, *, proxy: str | None = None) -> None:
        directory = Path(admin_directory).absolute()
        super().__init__(functools.partial(AsyncAdmin, directory, proxy=proxy))

    @property
    def async_admin(self) -> AsyncAdmin:
        """For other control requests: pass its coroutines to `run_blocking`."""
        return self._get_instance()

    invite = make_blocking(AsyncAdmin.invite)
    get_status = make_blocking(AsyncAdmin.get_status)
    get_history = make_blocking(AsyncAdmin.get_history)
    get_settings = make_blocking(AsyncAdmin.get_settings)
    configure = make_blocking(AsyncAdmin.configure)
    export = make_blocking(AsyncAdmin.export)
