from cutlayer.commit.timeouts import create_timeouts


def test_a_large_tail_gets_longer_for_its_transfers_but_not_for_a_failover():
    small, large = create_timeouts(1 << 20), create_timeouts(1 << 30)
    assert (large.failure, large.failover) == (small.failure, small.failover)
    assert large.campaign_stagger == small.campaign_stagger
    assert large.resend > 10 * small.resend
