"""Bugs in the production cache that its simulation must catch."""

from cutlayer.server.cache.erasure import Eraser
from cutlayer.server.cache.health import HealthMonitor
from cutlayer.server.cache.local import LocalCache
from cutlayer.server.cache.repair import Repairer
from cutlayer.server.cache.replication import Replicator
from tests.simulation.cache.checker import DURABILITY, ERASURE, HEALTH, LIVENESS, MEMORY
from tests.simulation.planted_bugs import PlantedBug

PLANTED_BUGS = {
    "seal-no-share": PlantedBug(
        Replicator, "_list_block", "index not in holders", "False", DURABILITY
    ),
    "list-after-a-disk-changed": PlantedBug(
        Replicator, "_list_block", "escrow_revision=revision", "escrow_revision=None", DURABILITY
    ),
    "list-with-a-minority": PlantedBug(
        Replicator, "_store_on_majority", "get_majority(count)", "count // 2", DURABILITY
    ),
    "healthy-before-repair": PlantedBug(
        HealthMonitor, "update_health", "not overdue", "True", HEALTH
    ),
    "healthy-before-verification": PlantedBug(
        HealthMonitor, "update_health", "not local.unverified_clients", "True", HEALTH
    ),
    "lost-on-a-majority-of-replies": PlantedBug(
        Repairer, "_fetch_block", "== len(indices)", "> len(indices) // 2", DURABILITY
    ),
    "rotate-without-opening-shares": PlantedBug(
        LocalCache, "retire_escrow_keys", "in entry.sealed_shares", "in ()", DURABILITY
    ),
    "expire-without-rotation": PlantedBug(
        LocalCache, "expire_unlisted", "await revoke_replies()", "pass", DURABILITY
    ),
    "erase-without-rotation": PlantedBug(
        Eraser, "erase_pending", "if unconfirmed:", "if False:", ERASURE
    ),
    "store-after-the-tombstone": PlantedBug(
        LocalCache, "may_hold", "not self.has_left(client)", "True", ERASURE
    ),
    "keep-keys-without-a-majority": PlantedBug(
        LocalCache, "drop_keys", "cached.keys.clear()", "pass", MEMORY
    ),
    "fetch-no-block": PlantedBug(Repairer, "fetch_blocks", "in previous_ids", "in ()", LIVENESS),
}
