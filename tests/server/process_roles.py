"""Tells the processes of a local server apart."""

from cutlayer.bench.cluster import processes


def get_process_roles(cluster, index=0):
    """Return the role of each live process of server `index`, except etcd's."""
    roles = processes.get_process_roles(cluster.list_processes(index))
    return {process: role for process, role in roles.items() if role != "etcd"}


def list_processes(cluster, role, index=0):
    return [process for process, own in get_process_roles(cluster, index).items() if own == role]
