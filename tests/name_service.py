"""A mock of `socket.getaddrinfo`, so that no test sends a query to a name server."""

import collections
import contextlib
import ipaddress
import socket
import threading

from cutlayer.system import resolver


class MockNameService:
    """Answers from `records`. A lookup of any other name blocks until `close`, and then fails."""

    def __init__(self, monkeypatch, records):
        self.records = records
        self.lookup_counts = collections.Counter()
        self._is_closed = threading.Event()
        self._getaddrinfo = socket.getaddrinfo
        resolver._get_lookup.cache_clear()
        monkeypatch.setattr(resolver, "REFRESH_SECONDS", 0.01)
        monkeypatch.setattr(socket, "getaddrinfo", self._look_up_host)

    def close(self):
        self._is_closed.set()

    def _look_up_host(self, host, *arguments, **options):
        with contextlib.suppress(ValueError):
            return self._getaddrinfo(str(ipaddress.ip_address(host)), *arguments, **options)
        self.lookup_counts[host] += 1
        if (addresses := self.records.get(host)) is None:
            self._is_closed.wait()
        if not addresses:
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        return [
            answer
            for address in addresses
            for answer in self._getaddrinfo(address, *arguments, **options)
        ]
