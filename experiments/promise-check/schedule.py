"""Injects each kind of fault once, in a seeded order, with rounds of random overlapping faults in between."""

import contextlib
import itertools
import json
import random
import shutil
import signal
import time

from cluster import TMPFS_SIZE, run_script, wait_until


class FaultSchedule:
    def __init__(self, cluster, generator, set_rate):
        self.cluster = cluster
        self.generator = generator
        self.set_rate = set_rate
        self.table_indexes = itertools.count()

    def run_rounds(self):
        rounds = [self.lose_gateway, self.lose_leader, self.lose_bidders, self.cut_off_wallet, self.lose_cell, self.kill_all_nodes,
                  self.erase_wallet_disk, self.roll_back_wallet_disk, self.erase_gateway_and_other_disk, self.roll_back_gateway_disk,
                  self.fill_disks, self.set_wrong_clock, self.drain_nodes]
        self.generator.shuffle(rounds)
        restore_index = self.generator.randint(len(rounds) // 2, len(rounds))
        rounds.insert(restore_index, self.restore_wallet)
        rounds.insert(self.generator.randrange(restore_index), self.back_up_wallet)
        start_seconds = time.monotonic()
        for index, fixed_round in enumerate(rounds):
            self.generator = random.Random(f"{self.cluster.options.seed}/round/{index}")
            self.run_round(fixed_round)
            # A random round takes about 5 s.
            while time.monotonic() + 5 < start_seconds + self.cluster.options.fault_seconds * (index + 1) / len(rounds):
                self.run_round(self.inject_random_faults)

    def run_round(self, inject_faults):
        with self.record_event(inject_faults.__name__, []):
            inject_faults()
            self.set_rate(1)
            self.cluster.wait_for_readiness()
        time.sleep(1)

    @contextlib.contextmanager
    def record_event(self, kind, nodes):
        start_time = self.cluster.get_time()
        print(f"{(start_time - self.cluster.midnight_time) / 1e6:+9.3f} s  {'  ' * bool(nodes)}{kind} {' '.join(nodes)}", flush=True)
        try:
            yield
        finally:
            self.cluster.append_row("events", {"kind": kind, "nodes": nodes, "start_time": start_time, "end_time": self.cluster.get_time()})

    @contextlib.contextmanager
    def kill_nodes(self, nodes):
        self.cluster.kill_nodes(nodes)
        with self.record_event("kill", nodes):
            yield
        for node in nodes:
            self.cluster.start_node(node)

    @contextlib.contextmanager
    def pause_nodes(self, nodes):
        for node in nodes:
            self.cluster.get_running_process(node).send_signal(signal.SIGSTOP)
        with self.record_event("pause", nodes):
            yield
        for node in nodes:
            self.cluster.get_running_process(node).send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def drop_packets(self, kind, nodes, peers=None, directions=("in", "out"), condition=""):
        """Filters only forwarded packets, so callers still reach the nodes."""
        peers = peers or [node for node in self.cluster.nodes if node not in nodes]
        inside, outside = ("{" + ",".join(map(self.cluster.get_address, group)) + "}" for group in (nodes, peers))
        rules = {"in": f"ip saddr {outside} ip daddr {inside}", "out": f"ip saddr {inside} ip daddr {outside}"}
        table = f"fault{next(self.table_indexes)}"
        chain = "".join(f"{rules[direction]} {condition} drop; " for direction in directions)
        run_script(f"nft 'table ip {table} {{ chain forward {{ type filter hook forward priority 0; {chain}}}; }}'")
        with self.record_event(kind, nodes):
            yield
        run_script(f"nft delete table ip {table}")

    def isolate_nodes(self, nodes):
        return self.drop_packets("isolate", nodes)

    def start_complete_fault(self, nodes):
        return self.generator.choice([self.kill_nodes, self.pause_nodes, self.isolate_nodes])(nodes)

    def start_partial_fault(self, nodes):
        peers = self.generator.sample([node for node in self.cluster.nodes if node not in nodes], 4)
        return self.drop_packets(nodes=nodes, **self.generator.choice([
            {"kind": "drop_inbound", "directions": ["in"]}, {"kind": "drop_outbound", "directions": ["out"]},
            {"kind": "drop_from_" + "_".join(peers), "peers": peers}, {"kind": "drop_from_wallets", "peers": self.cluster.wallets},
            {"kind": "drop_30_percent", "condition": "numgen random mod 100 < 30"}]))

    def get_leader(self):
        return wait_until("a leader", lambda: self.cluster.read_json("/v1/cluster").get("leader"))

    def wait_for_recovery(self):
        """A fault that is to be the only one waits for settled leases and for all copies of the receipts."""
        def is_recovered():
            status = self.cluster.read_json("/v1/receipts:status")
            states = [lease["state"] for lease in self.cluster.read_json("/v1/cluster")["leases"]]
            return states == ["open"] * len(self.cluster.gateways) and status["under_replicated_records"] == status["unreachable_records"] == 0

        wait_until("only open leases, and all copies of the receipts", is_recovered)

    def inject_random_faults(self):
        self.set_rate(self.generator.choice([1, 1, 3]))
        candidates = {self.get_leader(), self.generator.choice(self.cluster.wallets), *self.cluster.gateways,
                      *self.generator.sample(self.cluster.bidders, 2)}
        with contextlib.ExitStack() as faults:
            for node in self.generator.sample(sorted(candidates), self.generator.randint(2, 4)):
                faults.enter_context(self.generator.choice([self.start_complete_fault, self.start_partial_fault])([node]))
                time.sleep(self.generator.choice([0.05, 0.3, 0.8, 1.2, 2]))

    def lose_only(self, nodes, seconds):
        self.wait_for_recovery()
        with self.start_complete_fault(nodes), self.record_event("only_fault", nodes):
            time.sleep(seconds)

    def lose_gateway(self):
        self.lose_only([self.generator.choice(self.cluster.gateways)], 7)

    def lose_leader(self):
        self.lose_only([self.get_leader()], 4)

    def lose_bidders(self):
        self.lose_only(self.generator.sample(self.cluster.bidders, 2), 4)

    def cut_off_wallet(self):
        with self.isolate_nodes(self.cluster.wallets), self.record_event("cut_off", self.cluster.gateways):
            time.sleep(12)

    def lose_cell(self):
        self.wait_for_recovery()
        lease = self.generator.choice(self.cluster.read_json("/v1/cluster")["leases"])
        with self.start_complete_fault([lease["gateway"], *lease["bidders"]]):
            time.sleep(4)

    def kill_all_nodes(self):
        with self.kill_nodes(self.cluster.nodes):
            pass

    def erase_disks(self, nodes, seconds):
        self.wait_for_recovery()
        with self.kill_nodes(nodes), self.record_event("only_fault", nodes):
            for node in nodes:
                run_script(f"find {self.cluster.data_directory / node} -mindepth 1 -delete")
            time.sleep(seconds)
        self.cluster.wait_for_readiness()
        self.wait_for_recovery()

    def erase_wallet_disk(self):
        self.erase_disks([self.get_leader()], 0)

    def erase_gateway_and_other_disk(self):
        """Destroys a gateway and one other machine."""
        lease = self.generator.choice(self.cluster.read_json("/v1/cluster")["leases"])
        self.erase_disks([lease["gateway"], self.generator.choice([self.get_leader(), *lease["bidders"][:1]])], 6)

    def fill_disks(self):
        """A replica whose disk is full may exit, and is then restarted."""
        directories = [self.cluster.data_directory / node for node in self.cluster.tmpfs_nodes]
        with self.record_event("fill_disk", self.cluster.tmpfs_nodes):
            for directory in directories:
                run_script(f"mount -o remount,size={shutil.disk_usage(directory).used + 2**21} --options-mode ignore {directory}")
                run_script(f"cat /dev/zero > {directory}/filler 2> /dev/null || true")
            time.sleep(6)
            for directory in directories:
                run_script(f"mount -o remount,size={TMPFS_SIZE} --options-mode ignore {directory}; rm {directory}/filler")
        time.sleep(2)
        if self.cluster.processes[self.cluster.tmpfs_nodes[0]].poll() is not None:
            self.cluster.start_node(self.cluster.tmpfs_nodes[0])

    def roll_back_disk(self, node):
        """Overwrites the files in place, so that their inode numbers and creation times do not reveal the rollback."""
        self.wait_for_recovery()
        directory, copy_directory = self.cluster.data_directory / node, self.cluster.data_directory / "old-disk"
        with self.pause_nodes([node]):
            run_script(f"cp -a {directory} {copy_directory}")
        time.sleep(3)
        self.wait_for_recovery()
        with self.kill_nodes([node]):
            for path in sorted(directory.rglob("*"), reverse=True):
                if not (copy_directory / path.relative_to(directory)).exists():
                    path.rmdir() if path.is_dir() else path.unlink()
            run_script(f"cp -a {copy_directory}/. {directory}; rm -r {copy_directory}")
        self.cluster.wait_for_readiness()
        self.wait_for_recovery()

    def roll_back_wallet_disk(self):
        self.roll_back_disk(self.get_leader())

    def roll_back_gateway_disk(self):
        self.roll_back_disk(self.generator.choice(self.cluster.gateways))

    def set_wrong_clock(self):
        """Makes a replica the leader whose wall clock is in the next day."""
        node = self.generator.choice(self.cluster.wallets)
        self.cluster.kill_nodes([node])
        self.cluster.start_node(node, clock_error_seconds=90000)
        self.cluster.wait_for_readiness()
        address = self.cluster.replicas.split(",")[self.cluster.wallets.index(node)]
        self.cluster.call_wallet("POST", f"/v1/replicas:transfer-leadership?to={address}")
        time.sleep(2)
        with self.kill_nodes([node]):
            pass

    def drain_nodes(self):
        nodes = [self.get_leader(), self.generator.choice(self.cluster.gateways), self.generator.choice(self.cluster.bidders)]
        with self.record_event("drain", nodes):
            for node in nodes:
                self.cluster.get_running_process(node).terminate()
            for node in nodes:
                self.cluster.processes[node].wait(60)
                self.cluster.start_node(node)

    def back_up_wallet(self):
        (self.cluster.data_directory / "wallet.backup").write_bytes(self.cluster.call_wallet("GET", "/v1/wallet:backup").body)

    def restore_wallet(self):
        """Follows docs/restore.md after a crash of every node under load. Only the replicas' receipts survive."""
        self.wait_for_recovery()
        with self.kill_nodes(self.cluster.nodes):
            for node in self.cluster.wallets:
                run_script(f"find {self.cluster.data_directory / node} -mindepth 1 -maxdepth 1 ! -name receipts -exec rm -r {{}} +")
            self.cluster.run_command("wallet", "restore", self.cluster.data_directory / "wallet.backup",
                                     "--data-dir", self.cluster.data_directory / self.cluster.wallets[0], "--replicas", self.cluster.replicas)
        result = self.cluster.call_wallet("POST", "/v1/wallet:finish-restore", timeout_seconds=120)
        self.cluster.append_row("restores", json.loads(result.body))
