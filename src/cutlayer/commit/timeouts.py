"""The commit protocol's timeouts. They choose when to retry or fail over; safety needs none."""

from dataclasses import dataclass

from cutlayer.protocol.api import DEFAULT_FAILURE_SECONDS

_BYTES_PER_SIZE_FACTOR = 24 << 20
# `cutlayer status` must get its reply in time although a connected peer sends no report.
_MAX_REPORT_SECONDS = 1.0


@dataclass(frozen=True)
class CommitTimeouts:
    """All values are in seconds.

    Attributes:
        failure: silence after which a peer counts as dead.
        campaign_stagger: delay between the campaigns of successive nodes.
        exclusion: how long a node admits requests without the coordinator that its peers have.
        failover: how long requests wait for a new coordinator.
        swap: how long a coordinator keeps its role while the commit log does not answer.
        claim_retry, recall: when a claim is requested again, and taken from a silent holder.
        resend: when a contribution, a proposal or a fetch is sent again.
        fetch_delay: how long a committed delta may be in transit before it is fetched.
        gather: the longest wait for the previous round's contributors.
        transit: the longest wait for the large contributions that nodes have announced.
        lag: how long a node admits requests while it lacks a committed version.
        computation: duration of a merge or an apply after which its node stops coordinating.
        read, admission, commit: when a waiting request of each kind fails.
        report: how long a node waits for a connected peer's status or list of releases.
    """

    failure: float
    campaign_stagger: float
    exclusion: float
    failover: float
    swap: float
    claim_retry: float
    recall: float
    resend: float
    fetch_delay: float
    gather: float
    transit: float
    lag: float
    computation: float
    read: float
    admission: float
    commit: float
    report: float


def create_timeouts(
    state_byte_count: int = 0, failure_seconds: float = DEFAULT_FAILURE_SECONDS
) -> CommitTimeouts:
    """Sending, writing and applying a version take time in proportion to `state_byte_count`.

    The event loop handles only bounded chunks of that work, so `failure` at most doubles. But
    etcd's fsync can wait behind a whole version's.
    """
    size_factor = max(1.0, state_byte_count / _BYTES_PER_SIZE_FACTOR)
    unit = max(size_factor, failure_seconds / DEFAULT_FAILURE_SECONDS)
    failure = max(failure_seconds, DEFAULT_FAILURE_SECONDS * min(size_factor, 2))
    return CommitTimeouts(
        failure=failure,
        campaign_stagger=0.25 * failure,
        exclusion=0.5 * failure,
        failover=2.5 * failure,
        swap=2.5 * failure_seconds * size_factor,
        claim_retry=0.25 * unit,
        recall=5 * unit,
        resend=unit,
        fetch_delay=0.25 * unit,
        gather=0.2 * unit,
        transit=0.25 * unit,
        lag=3 * unit,
        computation=1.5 * unit,
        read=2 * unit,
        admission=10 * unit,
        commit=15 * unit,
        report=min(0.5 * failure_seconds / DEFAULT_FAILURE_SECONDS, _MAX_REPORT_SECONDS),
    )
