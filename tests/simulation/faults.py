"""Draws faults at random times, and directly after chosen actions of the state machines."""

from cutlayer.commit import actions, messages
from tests.simulation.clients import send_admin_command
from tests.simulation.disk import Files

_TRIGGER_TYPES = (
    actions.WriteDelta,
    actions.WriteSnapshot,
    actions.Swap,
    actions.RunMerge,
    actions.Publish,
    messages.Contribution,
    messages.Proposal,
    messages.Synced,
    messages.Transfer,
    messages.ClaimGrant,
)


class FaultInjector:
    """Each schedule enables a random subset of the faults, so that rare combinations recur."""

    def __init__(self, world):
        self._world = world
        self._random = world.random
        self._backups = {server.index: Files() for server in world.servers}
        faults = [
            self.crash,
            self.crash_all,
            self.retire,
            self.pause,
            self.lose_disk,
            self.isolate,
            self.cut_links,
            self.isolate_from_log,
            self.slow_down_disk,
            self.slow_down_coordinator,
            self.race_commit_with_disk_loss,
            self.race_proposal_with_election,
            self.replace_coordinator_silently,
        ]
        self._faults = self._random.sample(faults, self._random.randint(1, len(faults)))
        self._mean_gap = self._random.choice((0.15, 0.4, 1.0))
        world.schedule(self._random.uniform(0, 1), self._inject_fault)

    def _inject_fault(self):
        world = self._world
        if not world.has_faults:
            return
        world.schedule(self._random.expovariate(1 / self._mean_gap), self._inject_fault)
        server = self._random.choice(world.servers)
        if self._random.random() < 0.3:
            self._backups[server.index] = server.disk.visible.copy()
            send_admin_command(world)
        fault = self._random.choice(self._faults)
        if self._random.random() < 0.5:
            self._apply_fault(fault, server)
        else:
            self._set_trigger(self._random.choice(_TRIGGER_TYPES), fault)

    def _apply_fault(self, fault, server):
        self._world.trace("fault", f"{fault.__name__} at node {server.index}")
        self._world.statistics[fault.__name__] += 1
        fault(server)

    def _set_trigger(self, trigger_type, fault):
        def trigger(server, action):
            if isinstance(getattr(action, "message", action), trigger_type):
                self._world.trigger = None
                self._apply_fault(fault, server)

        self._world.trigger = trigger

    def _undo_later(self, callback, *arguments, seconds=None):
        seconds = seconds or self._random.choice((0.05, 0.5, 1.0, 2.5))
        duration = seconds * self._random.uniform(0.5, 1.5)
        self._world.schedule(duration, self._call_during_faults, callback, arguments)

    def _call_during_faults(self, callback, arguments):
        if self._world.has_faults:
            callback(*arguments)

    def disable(self, server):
        """Give `server` a fault that never ends."""
        world = self._world
        outgoing_links = {(server.index, other.index) for other in world.servers}
        incoming_links = {link[::-1] for link in outgoing_links}
        cut_links = world.network.cut_links.update
        one_link = {self._random.choice(sorted(outgoing_links | incoming_links))}
        faults = {
            "killed": lambda: world.kill_server(server),
            "paused": server.process.pause,
            "cut off": lambda: cut_links(outgoing_links | incoming_links),
            "cannot send": lambda: cut_links(outgoing_links),
            "cannot receive": lambda: cut_links(incoming_links),
            "has one cut link": lambda: cut_links(one_link),
            "cannot reach the log": lambda: world.log.isolated_nodes.add(server.index),
            "has a slow link": lambda: world.network.send_delays.update({server.index: 0.04}),
            "has a stuck disk": lambda: setattr(server, "write_seconds", 1e6),
        }
        name = self._random.choice(list(faults))
        world.trace("permanent fault", f"node {server.index} {name}")
        faults[name]()

    def crash(self, server):
        self._world.kill_server(server)
        if self._random.random() < 0.5:
            server.disk.lose_power()
        self._undo_later(self._world.start_server, server)

    def crash_all(self, _server):
        for server in self._world.servers:
            self.crash(server)

    def retire(self, server):
        """Stop gracefully, as SIGTERM does."""
        if process := server.process:
            process.is_retiring = True
            self._world.schedule(0, process.handle, process.machine.election.retire)
            self._undo_later(self.crash, server)

    def pause(self, server):
        if server.process:
            server.process.pause()
            self._undo_later(server.process.resume)

    def lose_disk(self, server):
        """Wipe, restore or damage a disk, while only a minority has not recovered from that."""
        servers = self._world.servers
        lost_count = sum(other.has_lost_disk or other is server for other in servers)
        if lost_count > (len(servers) - 1) // 2:
            return
        self.crash(server)
        files = server.disk.visible
        intact_deltas = {
            digest: candidate
            for digest, candidate in files.deltas.items()
            if self._random.random() < 0.7
        }
        damaged_files = Files(self._random.choice((None, files.snapshot)), intact_deltas)
        replacements = (Files(), self._backups[server.index], damaged_files)
        server.disk.replace_files(self._random.choice(replacements))
        server.has_lost_disk = True

    def isolate(self, server):
        others = [other.index for other in self._world.servers if other is not server]
        side = {
            server.index,
            *self._random.sample(others, self._random.randrange(len(others) or 1)),
        }
        links = {(inside, outside) for inside in side for outside in set(others) - side}
        reverse_links = {link[::-1] for link in links}
        self._cut_links(self._random.choice((links, reverse_links, links | reverse_links)))
        if self._random.random() < 0.5:
            self.isolate_from_log(server)

    def cut_links(self, _server):
        indexes = range(len(self._world.servers))
        self._cut_links({(a, b) for a in indexes for b in indexes if self._random.random() < 0.3})

    def _cut_links(self, links, seconds=None):
        self._world.network.cut_links |= links
        self._undo_later(self._world.network.cut_links.difference_update, links, seconds=seconds)

    def isolate_from_log(self, server):
        self._world.log.isolated_nodes.add(server.index)
        self._undo_later(self._world.log.isolated_nodes.discard, server.index)

    def slow_down_disk(self, server):
        normal_seconds, server.write_seconds = 0.005, self._random.choice((0.1, 0.6))
        self._undo_later(setattr, server, "write_seconds", normal_seconds)

    def slow_down_coordinator(self, _server):
        delays, coordinator = self._world.network.send_delays, self._world.log.record.coordinator
        delays[coordinator] = self._random.choice((0.03, 0.2))
        self._undo_later(delays.pop, coordinator, None, seconds=2.5)

    def race_commit_with_disk_loss(self, _server):
        """Leave a version on a bare majority, hold its swap back, and destroy one of its copies."""
        world = self._world
        coordinator = world.servers[world.log.record.coordinator]
        peers = [server.index for server in world.servers if server is not coordinator]
        self._cut_links(
            {(coordinator.index, peer) for peer in self._random.sample(peers, len(peers) // 2)}
        )

        def hold_swap_and_lose_disk(server):
            self.isolate_from_log(coordinator)
            self.lose_disk(server)

        self._set_trigger(messages.Synced, hold_swap_and_lose_disk)

    def race_proposal_with_election(self, _server):
        """Hold a proposal back until the next epoch begins. Its recipients may restart."""
        world = self._world
        old_coordinator = world.servers[world.log.record.coordinator]

        def release_proposal(server, action):
            is_swap = isinstance(action, actions.Swap)
            if not (is_swap and action.new.epoch > action.expected.epoch):
                return
            world.trigger = None
            self._cut_links(self._list_links(server))
            for other in world.servers:
                if other not in (server, old_coordinator) and self._random.random() < 0.5:
                    world.kill_server(other)
                    world.start_server(other)
            world.network.deliver_lost_proposals()

        self._cut_links(self._list_links(old_coordinator), 1.2)
        world.trigger = release_proposal

    def replace_coordinator_silently(self, _server):
        """Pause the coordinator, and let it resume without hearing of its successor."""
        coordinator = self._world.servers[self._world.log.record.coordinator]
        self.pause(coordinator)
        self._cut_links(self._list_links(coordinator), 3.0)

    def _list_links(self, server):
        links = {(server.index, other.index) for other in self._world.servers}
        return links | {link[::-1] for link in links}
