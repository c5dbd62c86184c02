from cutlayer.protocol.records import Identity
from cutlayer.server.ipc.worker_messages import ControlRequest
from cutlayer.server.node.control.api import ControlApi


async def test_a_backup_from_before_a_leave_cannot_be_resumed_after_it():
    api, contents = ControlApi(), iter([b"with the client", b"without it"])

    async def create_backup_during_leave(identity, body):
        api.discard_retained_replies()
        return next(contents)

    api.add_route("GET", "/backup", "admin", create_backup_during_leave)
    fields = (1, Identity("admin"), "GET", "/v1/backup", b"", "")
    first = await api.answer(ControlRequest(*fields))
    resumed = await api.answer(ControlRequest(*fields, first.etag, 5))
    assert (resumed.offset, resumed.body) == (0, b"without it")
