"""Tells the processes of a local server apart."""

import contextlib

import psutil


def get_process_roles(cluster, index=0):
    """Return the role of each live process of server `index`, except etcd's."""
    node, *children = cluster.list_processes(index)
    roles = {node: "node"}
    for child in children:
        with contextlib.suppress(psutil.NoSuchProcess):
            if (command := child.cmdline()) and "etcd" not in child.name():
                roles[child] = "cache" if "cutlayer.server.cache_process" in command else "worker"
    return roles


def list_processes(cluster, role, index=0):
    return [process for process, own in get_process_roles(cluster, index).items() if own == role]
