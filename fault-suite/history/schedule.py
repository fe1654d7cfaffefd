"""Injects a seeded random sequence of overlapping faults."""

import contextlib
import json
import random
import signal
import time

from cluster import BIDDERS, GATEWAYS, WALLETS, get_address, run_script, wait_until
from workload import ABANDONED_ID, LARGE_BUDGET_MICROS, PRICE_MICROS


@contextlib.contextmanager
def kill_node(cluster, node):
    cluster.kill_node(node)
    yield
    cluster.start_node(node)


@contextlib.contextmanager
def pause_node(cluster, node):
    cluster.get_running_process(node).send_signal(signal.SIGSTOP)
    yield
    cluster.get_running_process(node).send_signal(signal.SIGCONT)


@contextlib.contextmanager
def drop_packets(node, address_fields):
    """Filters only forwarded packets, so callers still reach the node."""
    rules = "".join(f"ip {address_field} {get_address(node)} drop; " for address_field in address_fields)
    run_script(f"nft 'table ip {node} {{ chain forward {{ type filter hook forward priority 0; {rules}}}; }}'")
    yield
    run_script(f"nft delete table ip {node}")


def isolate_node(_, node):
    return drop_packets(node, ["saddr", "daddr"])


def drop_inbound_packets(_, node):
    return drop_packets(node, ["daddr"])


def drop_outbound_packets(_, node):
    return drop_packets(node, ["saddr"])


FAULTS = [kill_node, kill_node, pause_node, pause_node, isolate_node, drop_inbound_packets, drop_outbound_packets]
DURATIONS_SECONDS = [0.1, 0.4, 0.8, 1.5, 3]


class FaultSchedule:
    def __init__(self, cluster, workload, seed):
        self.cluster = cluster
        self.workload = workload
        self.generator = random.Random(seed)

    def run_rounds(self, round_count):
        rounds = [self.inject_random_faults] * round_count
        rounds += [lambda fault=fault: wait_until("an acknowledged decrease", lambda: self.abandon_raise(fault))
                   for fault in (pause_node, isolate_node)]
        self.generator.shuffle(rounds)
        for run_round in rounds:
            time.sleep(1)
            self.cluster.wait_for_embedded_auctions()
            run_round()
            self.cluster.wait_for_readiness()

    def list_wallets_from_leader(self):
        leader = json.loads(self.cluster.read_ledger("/v1/cluster").body).get("leader")
        return sorted(WALLETS, key=lambda node: node != leader)

    def start_fault(self, fault, node):
        print(f"{time.monotonic():.3f} {fault.__name__} {node}", flush=True)
        return fault(self.cluster, node)

    def inject_random_faults(self):
        candidates = self.list_wallets_from_leader()[:2] + GATEWAYS + self.generator.sample(BIDDERS, 2)
        with contextlib.ExitStack() as faults:
            for node in self.generator.sample(candidates, self.generator.randint(1, 3)):
                faults.enter_context(self.start_fault(self.generator.choice(FAULTS), node))
                time.sleep(self.generator.choice(DURATIONS_SECONDS))

    def abandon_raise(self, fault):
        """Lets a raise time out on a follower, and returns whether the leader then acknowledged a lower budget."""
        leader, follower, _ = self.list_wallets_from_leader()
        entity_tag = self.workload.read_entity_tag([leader], ABANDONED_ID)
        with self.start_fault(fault, follower):
            self.workload.write_campaign(follower, ABANDONED_ID, "put", "active", LARGE_BUDGET_MICROS, entity_tag, timeout_seconds=1)
            budget_micros = self.workload.sum_received_micros(ABANDONED_ID) + 20 * PRICE_MICROS
            entity_tag = self.workload.read_entity_tag([leader], ABANDONED_ID)
            decrease = self.workload.write_campaign(leader, ABANDONED_ID, "put", "active", budget_micros, entity_tag)
        return decrease.status == 200
