from cutlayer.commit.timeouts import create_timeouts


def test_a_larger_tail_gets_longer_for_its_transfers_but_not_for_a_failover():
    medium, large = create_timeouts(48 << 20), create_timeouts(1 << 30)
    assert (large.failure, large.failover) == (medium.failure, medium.failover)
    assert large.campaign_stagger == medium.campaign_stagger
    assert large.resend > 10 * medium.resend
