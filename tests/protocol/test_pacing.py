from types import SimpleNamespace

import pytest

from cutlayer.protocol import pacing


@pytest.mark.parametrize("rate", [pacing.MIN_BYTES_PER_SECOND, 625_000, 1e8])
async def test_no_second_exceeds_the_cap(monkeypatch, rate):
    clock = SimpleNamespace(now=100.0)

    async def advance_clock(seconds):
        clock.now += max(0, seconds)

    monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(pacing, "asyncio", SimpleNamespace(sleep=advance_clock))
    limiter, send_times = pacing.BandwidthLimiter(rate, 1 << 18), []
    for idle_seconds in (0, 0.03, 5):
        clock.now += idle_seconds
        for _ in range(int(1.5 * rate / limiter.chunk_size)):
            send_times.append(clock.now)
            await limiter.wait(limiter.chunk_size)
    peak_count = max(sum(start <= each < start + 1 for each in send_times) for start in send_times)
    assert 0.9 * rate < peak_count * limiter.chunk_size <= rate
