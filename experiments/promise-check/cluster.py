"""Runs each node in its own network namespace, and calls it over HTTP."""

import http.client
import json
import os
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

HTTP_PORT, PEER_PORT, RAFT_PORT = 27000, 27001, 27002
ROUTER_ADDRESS = "192.0.2.254"
NO_RESPONSE = 0
SECOND = 10**6
DAY_SECONDS = 86400
TMPFS_SIZE = "16g"


@dataclass
class Call:
    """Times are microseconds since the epoch, on the wallet replicas' wall clock."""

    node: str
    start_time: int
    end_time: int
    status: int
    body: bytes
    entity_tag: str | None

    def describe(self):
        return {"node": self.node, "start_time": self.start_time, "end_time": self.end_time, "status": self.status}


def run_script(script):
    subprocess.run(["sh", "-ec", script], check=True)


def wait_until(description, get_value, timeout_seconds=120):
    """Returns the first true result of get_value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within timeout_seconds={timeout_seconds}")
        time.sleep(0.2)
    return value


class Cluster:
    """Must run in private network, mount and PID namespaces, whose end removes every node and rule."""

    def __init__(self, options, output_directory, seconds_until_midnight):
        self.options = options
        self.output_directory = output_directory
        self.data_directory = output_directory / "data"
        self.wallets = [f"wallet-{index}" for index in range(3)]
        self.gateways = [f"gateway-{index}" for index in range(options.gateways)]
        self.bidders = [f"bidder-{index}" for index in range(3 * options.gateways)]
        self.nodes = self.wallets + self.gateways + self.bidders
        # These have a tmpfs, which can be filled. The others sync to the real disk.
        self.tmpfs_nodes = [self.wallets[-1], self.gateways[-1]]
        self.clock_offset_seconds = -(int(time.time()) + seconds_until_midnight) % DAY_SECONDS
        self.midnight_time = (self.get_time() // SECOND // DAY_SECONDS + 1) * DAY_SECONDS * SECOND
        self.processes = {}
        self.tokens = {}
        self.record_lock = threading.Lock()
        self.replicas = ",".join(f"{self.get_address(node)}:{RAFT_PORT}" for node in self.wallets)
        self.environment = os.environ | {
            "SALTMARSH_SECRETS_DIR": str(self.data_directory / "secrets"),
            "SALTMARSH_REPLICAS": self.replicas,
            "SALTMARSH_WALLETS": ",".join(f"{self.get_address(node)}:{PEER_PORT}" for node in self.wallets),
            "SALTMARSH_JVM_OPTIONS": f"-Djava.io.tmpdir={self.data_directory} -XX:SoftMaxHeapSize=384m -Xmx1g",
        }

    def get_time(self):
        return time.time_ns() // 1000 + self.clock_offset_seconds * SECOND

    def get_address(self, node):
        return f"192.0.2.{self.nodes.index(node) + 1}"

    def append_row(self, table, row):
        self.append_bytes(table, json.dumps(row).encode() + b"\n")

    def append_bytes(self, table, content):
        with self.record_lock, open(self.output_directory / f"{table}.ndjson", "ab") as file:
            file.write(content)

    def run_command(self, *arguments):
        subprocess.run([self.options.launcher, *arguments], env=self.environment, check=True, stdout=subprocess.DEVNULL)

    def start_cluster(self):
        self.data_directory.mkdir()
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", self.data_directory / "clock_offset.so",
                        Path(__file__).with_name("clock_offset.c")], check=True)
        run_script("mount -t tmpfs run /run; mount -t tmpfs shm /dev/shm; ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for node in self.nodes:
            run_script(f"""ip netns add {node}
                ip link add name {node} type veth peer name eth0 netns {node}
                ip address add {ROUTER_ADDRESS} peer {self.get_address(node)} dev {node}
                ip link set dev {node} up
                ip -netns {node} address add {self.get_address(node)} peer {ROUTER_ADDRESS} dev eth0
                ip -netns {node} link set lo up
                ip -netns {node} link set eth0 up
                ip -netns {node} route add default via {ROUTER_ADDRESS}""")
        for node in self.tmpfs_nodes:
            run_script(f"mkdir {self.data_directory / node}; mount -t tmpfs -o size={TMPFS_SIZE} data {self.data_directory / node}")
        self.run_command("init")
        self.run_command("wallet", "format", "--data-dir", self.data_directory / self.wallets[0])
        token_lines = (self.data_directory / "secrets/tokens").read_text().splitlines()[1:]
        self.tokens = {name: secret for name, _, secret in map(str.split, token_lines)}
        for node in self.nodes:
            self.start_node(node)
        self.wait_for_readiness()

    def start_node(self, node, clock_error_seconds=0):
        role = node.split("-")[0]
        role_options = {
            "wallet": [f"--raft-port={RAFT_PORT}", "--snapshot-interval-seconds=10"],
            "gateway": [f"--deadline-ms={self.options.deadline_ms}", "--warm-up-ms=500", *self.options.gateway_option],
            "bidder": ["--warm-up-ms=100"],
        }[role]
        environment = dict(self.environment)
        if role == "wallet":
            environment |= {"LD_PRELOAD": str(self.data_directory / "clock_offset.so"),
                            "CLOCK_OFFSET_SECONDS": str(self.clock_offset_seconds + clock_error_seconds)}
        if role == "gateway" and self.gateways.index(node) % 2 == 0:
            # These gateways have several workers even on a machine with few CPUs.
            environment["SALTMARSH_JVM_OPTIONS"] += f" -XX:ActiveProcessorCount={max(4, len(os.sched_getaffinity(0)))}"
        command = ["ip", "netns", "exec", node, self.options.launcher, role, f"--name={node}", f"--host-id={node}",
                   f"--listen-host={self.get_address(node)}", f"--http-port={HTTP_PORT}", "--allow-plain-http",
                   f"--data-dir={self.data_directory / node}", *role_options]
        with open(self.output_directory / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def get_running_process(self, node):
        process = self.processes[node]
        if process.poll() is not None:
            raise RuntimeError(f"node={node} exited by itself with status={process.returncode}")
        return process

    def kill_nodes(self, nodes):
        for node in nodes:
            self.get_running_process(node).kill()
        for node in nodes:
            self.processes[node].wait()

    def wait_for_readiness(self):
        for node in self.nodes:
            wait_until(f"status 200 from /readyz of node={node}",
                       lambda: self.get_running_process(node) and self.send_request(node, "GET", "/readyz").status == 200)

    def call_wallet(self, method, path, **arguments):
        """Returns the first call with status 200 on any replica."""
        failed_calls = []

        def try_replicas():
            for node in self.wallets:
                if (call := self.send_request(node, method, path, **arguments)).status == 200:
                    return call
                failed_calls.append(call)

        try:
            return wait_until(f"status 200 from path={path}", try_replicas, 60)
        except TimeoutError as error:
            raise TimeoutError(f"{error}, but got {failed_calls[-1]}") from None

    def read_json(self, path):
        return json.loads(self.call_wallet("GET", path).body)

    def send_request(self, node, method, path, body=None, headers=None, token=None, timeout_seconds=20):
        connection = http.client.HTTPConnection(self.get_address(node), HTTP_PORT, timeout=timeout_seconds)
        headers = {"Authorization": f"Bearer {token or self.tokens['admin']}", "Content-Type": "application/json"} | (headers or {})
        start_time = self.get_time()
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            status, content, entity_tag = response.status, response.read(), response.getheader("ETag")
        except (OSError, http.client.HTTPException) as error:
            status, content, entity_tag = NO_RESPONSE, repr(error).encode(), None
        finally:
            connection.close()
        return Call(node, start_time, self.get_time(), status, content, entity_tag)
