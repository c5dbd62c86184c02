import pytest

from cutlayer import AuthenticationError, FormatVersionError, InvalidRequestError
from cutlayer.protocol.invitation import Invitation, check_client_name
from cutlayer.protocol.records import ServerAddress

INVITATION = Invitation("Klinik Süd", (ServerAddress("::1", 7000),), "ab" * 32, "secret")


def test_invitation_survives_line_wrapping():
    text = INVITATION.encode()
    assert Invitation.decode(f" {text[:40]}\r\n{text[40:]}\n") == INVITATION


def test_damaged_invitation_is_refused():
    text = INVITATION.encode()
    for damaged in ("", "hello", "cutlayer1.é", text[:-9], text[:30] + text[30:].swapcase()):
        with pytest.raises(AuthenticationError, match="invitation"):
            Invitation.decode(damaged)
    with pytest.raises(FormatVersionError):
        Invitation.decode(text.replace("cutlayer1", "cutlayer2"))


@pytest.mark.parametrize("name", ["a", "診" * 64, "../<b>=1,\"'", "می\u200cشد", "a\u3000b"])
def test_printable_name_is_accepted(name):
    assert check_client_name(name) is None


@pytest.mark.parametrize("name", ["", " ", "a" * 65, "a\n", "a\x1b[2J", "\udcff", "a\u202eb"])
def test_unprintable_name_is_refused(name):
    with pytest.raises(InvalidRequestError, match="name"):
        check_client_name(name)
