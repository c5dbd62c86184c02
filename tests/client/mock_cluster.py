"""In-process servers with real TLS and one shared ledger, whose faults a test scripts."""

import asyncio
import collections
import contextlib
import socket
import time

import msgspec
from aiohttp import web

from cutlayer import AsyncAdmin, AsyncClient
from cutlayer.deployment.certificates import get_request_fingerprint
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.protocol import api, errors
from cutlayer.protocol.invitation import digest_secret
from cutlayer.protocol.records import MAX_PENDING_STEPS, ServerAddress
from cutlayer.protocol.settings import SettingsReply
from cutlayer.protocol.tensors import decode_batch, encode_gradient, encode_tensor
from cutlayer.server.setup.initialize import create_cluster_directory
from tests.client.mock_stream import MockStream


def encode_frame(kind, payload=b""):
    return api.FRAME_HEADER.pack(kind, len(payload)) + payload


def create_json_response(message, status=200):
    return web.Response(body=msgspec.json.encode(message), status=status)


async def hang():
    await asyncio.Event().wait()


class MockAttempt:
    """One step of a stream. A fault is an async function of a MockAttempt."""

    def __init__(self, cluster, request, response, header):
        self.cluster, self.request, self.response = cluster, request, response
        self.index = request.match_info["index"]
        self.unread_size = api.FRAME_HEADER.unpack_from(header)[1] - api.STEP_FRAME_HEADER.size
        (self.step_id,) = api.STEP_FRAME_HEADER.unpack_from(header, api.FRAME_HEADER.size)
        self.batch = None
        self.is_held = self.is_answered = False

    async def write(self, content):
        await self.response.prepare(self.request)
        await self.response.write(content)

    async def read_body(self):
        chunks, reported_at = [], time.monotonic()
        while chunk := await self.request.content.read(self.unread_size):
            chunks.append(chunk)
            self.unread_size -= len(chunk)
            if time.monotonic() > reported_at + api.PROGRESS_INTERVAL_SECONDS:
                reported_at = time.monotonic()
                await self.write(encode_frame(api.FrameKind.PROGRESS))
        return b"".join(chunks)

    async def read(self):
        self.batch = decode_batch(await self.read_body(), self.cluster.task.task, labeled=True)

    async def apply(self):
        """Check the ledger, and return whether the step is a duplicate."""
        if self.batch is None:
            await self.read()
        ledger = self.cluster.ledger
        if self.step_id > len(ledger) + 1:
            raise errors.StepGapError("gap")
        if self.step_id <= len(ledger) - MAX_PENDING_STEPS:
            if api.ACKNOWLEDGED_HEADER not in self.request.headers:
                raise errors.StepExpiredError("expired")
        elif self.step_id <= len(ledger) and ledger[self.step_id - 1] != self.batch.digest:
            raise errors.StepConflictError("conflict")
        if self.step_id <= len(ledger):
            return True
        ledger.append(self.batch.digest)
        self.cluster.version += 1
        return False

    async def answer(self, gradient=None, **overrides):
        """Apply the step, and reply with the gradient 2 * activations."""
        result = await self.send_gradient(gradient, duplicate=await self.apply(), **overrides)
        await self.write(encode_frame(api.FrameKind.RESULT, result))
        self.is_answered = True

    async def send_gradient(self, gradient=None, **overrides):
        fields = {
            "step_id": self.step_id,
            "version": self.cluster.version,
            "receipt": f"receipt-{self.cluster.version}",
            "loss": 1.0,
            "last_step_id": len(self.cluster.ledger),
            "servers_revision": self.cluster.servers_revision,
        }
        gradient = 2 * self.batch.activations if gradient is None else gradient
        tensors = b"".join(encode_gradient(gradient, self.batch))
        result = msgspec.json.encode(fields | overrides)
        await self.write(encode_frame(api.FrameKind.EARLY_RESULT, result))
        await self.write(encode_frame(api.FrameKind.TENSORS, tensors))
        return result

    def disconnect(self):
        self.request.transport.abort()


class MockCluster:
    """Each step takes the next of `faults`, or is answered correctly.

    With `defers_commits` and without `faults`, a new stream is a MockStream instead.
    """

    def __init__(self, directory, server_count):
        self.directory = directory
        self.sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(server_count)]
        self.addresses = [ServerAddress(*each.getsockname()) for each in self.sockets]
        # The configured ports are only spaced to pass validation; `addresses` are advertised.
        spaced = [ServerAddress("127.0.0.1", 1 + 4 * index) for index in range(server_count)]
        create_cluster_directory(directory / "cluster", spaced)
        self.server_directory = ServerDirectory(directory / "cluster" / "server-0")
        self.task = self.server_directory.task
        self.weights = [1.0] * server_count
        self.version = 1
        self.servers_revision = 0
        self.failure_timeout_seconds = api.DEFAULT_FAILURE_SECONDS
        self.ledger = []
        self.outputs = None
        self.attempts = []
        self.streams = []
        self.defers_commits = False
        self.may_commit = asyncio.Event()
        self.faults = collections.deque()
        self.paused_indexes = set()
        self.unavailable_indexes = set()
        self.lost_join_reply_count = 0
        self.names_by_secret = {}
        self.keys_by_secret = {}
        self.peer_ports = set()
        self._cleanup = contextlib.AsyncExitStack()

    async def __aenter__(self):
        for index, listener in enumerate(self.sockets):
            application = web.Application(middlewares=[self._create_middleware(index)])
            application.router.add_get("/v1/health", self._handle_health)
            application.router.add_get("/v1/ca", self._handle_ca)
            application.router.add_get("/v1/session", self._handle_session)
            application.router.add_get("/v1/admin/status", self._handle_status)
            application.router.add_get("/v1/admin/settings", self._handle_settings)
            application.router.add_post("/v1/join", self._handle_join)
            application.router.add_post("/v1/renew", self._handle_renew)
            application.router.add_post("/v1/predictions", self._handle_prediction)
            application.router.add_post("/v1/admin/invite", self._handle_invite)
            application.router.add_post("/v1/step-stream", self._handle_stream)
            runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.01)
            await runner.setup()
            self._cleanup.push_async_callback(runner.cleanup)
            context = self.server_directory.create_client_port_context()
            await web.SockSite(runner, listener, ssl_context=context).start()
        return self

    async def __aexit__(self, *exception_info):
        await self._cleanup.aclose()

    def open_admin(self):
        admin = AsyncAdmin(self.directory / "cluster" / "admin")
        admin.router.routes = [api.Route(address, 1.0) for address in self.addresses]
        self._cleanup.push_async_callback(admin.close)
        return admin

    async def invite(self, name="clinic"):
        return (await self.open_admin().invite([name]))[name]

    async def join(self, **options):
        client = await AsyncClient.join(await self.invite(), self.directory / "state", **options)
        self._cleanup.push_async_callback(client.close)
        return client

    def open_client(self, **options):
        client = AsyncClient(self.directory / "state", **options)
        self._cleanup.push_async_callback(client.close)
        return client

    def _create_middleware(self, index):
        @web.middleware
        async def run_handler(request, handler):
            request.match_info["index"] = index
            self.peer_ports.add(request.transport.get_extra_info("peername")[1])
            if index in self.paused_indexes:
                await hang()
            try:
                return await handler(request)
            except errors.CutlayerError as error:
                return create_json_response(errors.ErrorReply.from_error(error), error.http_status)

        return run_handler

    async def _handle_health(self, request):
        is_available = request.match_info["index"] not in self.unavailable_indexes
        return create_json_response(api.HealthReply(is_available, time.time()))

    async def _handle_status(self, request):
        can_commit = request.match_info["index"] not in self.unavailable_indexes
        problem = "" if can_commit else "no majority"
        return create_json_response(api.StatusReply(can_commit, problem, 1, 0, 0, (), ()))

    async def _handle_settings(self, request):
        return create_json_response(SettingsReply(self.version, {}))

    async def _handle_ca(self, request):
        return web.Response(body=self.server_directory.server_ca_file.read_bytes())

    async def _handle_invite(self, request):
        digests = (await request.json())["secret_digests"]
        self.names_by_secret |= {digest: name for name, digest in digests.items()}
        return create_json_response(api.InviteReply(tuple(self.addresses)))

    async def _handle_join(self, request):
        message = msgspec.json.decode(await request.read(), type=api.JoinRequest)
        secret = digest_secret(message.secret)
        fingerprint = get_request_fingerprint(message.certificate_request)
        if self.keys_by_secret.setdefault(secret, fingerprint) != fingerprint:
            raise errors.AuthenticationError("the invitation was used")
        if self.lost_join_reply_count:
            self.lost_join_reply_count -= 1
            request.transport.abort()
        name = self.names_by_secret[secret]
        pem, _ = self.server_directory.issue_client_certificate(name, message.certificate_request)
        return create_json_response(api.CertificateReply(name, pem))

    async def _handle_renew(self, request):
        message = await request.json()
        name, certificate_request = message["name"], message["certificate_request"]
        if get_request_fingerprint(certificate_request) not in self.keys_by_secret.values():
            raise errors.AuthenticationError("the key is not in the registry")
        pem, _ = self.server_directory.issue_client_certificate(name, certificate_request)
        return create_json_response(api.CertificateReply(name, pem))

    async def _handle_prediction(self, request):
        await request.content.read()
        tensors = b"".join(encode_tensor("outputs", self.outputs, "float32"))
        result = msgspec.json.encode(api.BatchResult(0, self.version, ""))
        frames = {api.FrameKind.TENSORS: tensors, api.FrameKind.RESULT: result}
        return web.Response(body=b"".join(encode_frame(*frame) for frame in frames.items()))

    async def _handle_session(self, request):
        session = api.SessionReply(
            name="clinic",
            state="active",
            last_step_id=len(self.ledger),
            label_counts=(),
            sample_count=len(self.ledger),  # As if each batch had one row.
            version=self.version,
            receipt=f"receipt-{self.version}",
            routes=tuple(map(api.Route, self.addresses, self.weights)),
            servers_revision=self.servers_revision,
            task=self.task.task,
            clinic=self.task.clinic,
            failure_timeout_seconds=self.failure_timeout_seconds,
            recent_digests=b"".join(each[:8] for each in self.ledger[-MAX_PENDING_STEPS:]).hex(),
        )
        return create_json_response(session)

    async def _handle_stream(self, request):
        if self.defers_commits and not self.faults:
            self.streams.append(stream := MockStream(self, request))
            return await stream.run()
        response, attempt = web.StreamResponse(), None
        response.force_close()
        while attempt is None or (attempt.is_answered and (self.faults or not self.defers_commits)):
            header_size = api.FRAME_HEADER.size + api.STEP_FRAME_HEADER.size
            header = await request.content.readexactly(header_size)
            self.attempts.append(attempt := MockAttempt(self, request, response, header))
            try:
                await (self.faults.popleft() if self.faults else MockAttempt.answer)(attempt)
            except errors.CutlayerError as error:
                content = msgspec.json.encode(errors.ErrorReply.from_error(error))
                await attempt.write(encode_frame(api.FrameKind.ERROR, content))
        return response


async def apply_then_disconnect(attempt):
    await attempt.apply()
    attempt.disconnect()


async def read_then_disconnect(attempt):
    await attempt.read()
    attempt.disconnect()


async def send_progress_forever(attempt):
    attempt.is_held = True
    while True:
        await attempt.write(encode_frame(api.FrameKind.PROGRESS))
        await asyncio.sleep(0.05)


async def apply_then_hold(attempt):
    await attempt.apply()
    await send_progress_forever(attempt)


async def read_then_hold(attempt):
    await attempt.read()
    await send_progress_forever(attempt)


def create_refusal(error):
    async def refuse(attempt):
        await attempt.read()
        raise error

    return refuse
