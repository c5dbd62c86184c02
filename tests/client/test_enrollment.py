"""Joining, against scripted servers."""

import asyncio
import datetime
import time
from unittest.mock import Mock

import pytest

from cutlayer import AsyncClient, AuthenticationError, ConfigurationError, OutcomeUnknownError
from cutlayer.client import renewal
from cutlayer.client.enrollment import write_identity
from cutlayer.client.state import StateDirectory
from cutlayer.deployment import certificates
from cutlayer.protocol.api import Route
from cutlayer.transport import router as router_module
from cutlayer.transport.call import Call
from cutlayer.transport.connection import LinkOptions
from cutlayer.transport.router import Router
from tests.client.mock_cluster import MockCluster


async def test_join_survives_lost_replies_and_a_restart(mock, tmp_path):
    invitation, state = await mock.invite(), tmp_path / "state"
    mock.lost_join_reply_count = 1000
    with pytest.raises(OutcomeUnknownError):
        await AsyncClient.join(invitation, state, timeout=1.5)
    mock.lost_join_reply_count = 1
    assert (await AsyncClient.join(invitation, state)).name == "clinic"
    assert not list(state.glob("pending*"))
    assert {path.stat().st_mode & 0o077 for path in (state, *state.iterdir())} == {0}


async def test_join_survives_a_crash_before_its_last_write(mock, tmp_path, monkeypatch):
    invitation = await mock.invite()
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(StateDirectory, "write_config", lambda *arguments: 1 / 0)
        await AsyncClient.join(invitation, tmp_path / "state")
    with pytest.raises(ConfigurationError, match="already holds"):
        await AsyncClient.join(await mock.invite("other"), tmp_path / "state")
    assert (await AsyncClient.join(invitation, tmp_path / "state")).name == "clinic"


async def test_repeated_join_needs_no_server(mock, tmp_path):
    invitation = await mock.invite()
    await AsyncClient.join(invitation, tmp_path / "state")
    mock.paused_indexes = {0, 1, 2}
    assert (await AsyncClient.join(invitation, tmp_path / "state", timeout=5)).name == "clinic"


async def test_racing_joins_never_overwrite_an_identity(mock, tmp_path):
    invitations = [await mock.invite(name) for name in ("first", "second")]
    joins = [AsyncClient.join(invitation, tmp_path / "state") for invitation in invitations]
    first, second = await asyncio.gather(*joins, return_exceptions=True)
    assert isinstance(second, ConfigurationError)
    assert mock.open_client().name == first.name == "first"
    assert len(mock.keys_by_secret) == 1


async def test_secret_is_not_sent_to_another_cluster(mock, tmp_path):
    invitation = await mock.invite()
    async with MockCluster(tmp_path / "other", 1) as other:
        with pytest.raises(AuthenticationError, match="another cluster"):
            await AsyncClient.join(invitation, tmp_path / "state", addresses=other.addresses * 3)
        assert not other.keys_by_secret


async def test_expired_certificate_is_a_final_error(mock, make_batch):
    state, key = (await mock.join()).state, certificates.generate_key()
    authority = mock.server_directory.load_authority("client")
    expired = authority.issue_certificate("clinic", key.public_key(), datetime.timedelta(hours=-1))
    write_identity(state, key, certificates.encode_certificate(expired))
    with pytest.raises(AuthenticationError, match="expired"):
        await mock.open_client().train_step(*make_batch(), timeout=20)


@pytest.mark.parametrize(("start_day", "end_day", "clinic_day"), [(3, 30, 0), (-30, -1, -20)])
async def test_certificate_that_the_servers_clock_rejects_is_renewed(
    mock, make_batch, monkeypatch, start_day, end_day, clinic_day
):
    """The days are relative to the servers' clock."""
    state = (await mock.join()).state
    key = certificates.load_key(state.identity_file)
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_CLOCK_SKEW_ALLOWANCE", datetime.timedelta(-start_day))
        certificate = mock.server_directory.load_authority("client").issue_certificate(
            "clinic", key.public_key(), datetime.timedelta(end_day)
        )
    write_identity(state, key, certificates.encode_certificate(certificate))
    clock = Mock(time=lambda: time.time() + 86400 * clinic_day, monotonic=time.monotonic)
    for module in (renewal, router_module):
        monkeypatch.setattr(module, "time", clock)
    assert (await mock.open_client().train_step(*make_batch(), timeout=30)).step_id == 1


@pytest.mark.parametrize("is_clock_ahead", [False, True])
async def test_expiry_ends_the_backoff_of_a_renewal_once(mock, monkeypatch, is_clock_ahead):
    state = (await mock.join()).state
    router = Router([Route(mock.addresses[0], 1.0)], LinkOptions(False))
    certificate_renewal = renewal.Renewal(state, router)
    attempt_offsets = []

    async def renew_certificate(call):
        attempt_offsets.append(offset)
        if offset < 0 and not is_clock_ahead:
            raise TimeoutError

    monkeypatch.setattr(certificate_renewal, "_renew_certificate", renew_certificate)
    for offset in (-20, -10, 10, 20):
        now = router.certificate_expires_at + offset + 1000 * is_clock_ahead
        monkeypatch.setattr(renewal, "time", Mock(time=Mock(return_value=now), monotonic=lambda: 0))
        await certificate_renewal.renew_if_due(Call("step 1", 60))
    assert attempt_offsets == ([-20] if is_clock_ahead else [-20, 10])


def test_directory_that_never_joined_is_named(tmp_path):
    with pytest.raises(ConfigurationError, match="cutlayer join"):
        AsyncClient(tmp_path)
