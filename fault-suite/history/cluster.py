"""Runs each node as a process in its own network namespace, and calls it over HTTP."""

import http.client
import json
import os
import subprocess
import time
from dataclasses import dataclass

WALLETS = ["wallet-0", "wallet-1", "wallet-2"]
GATEWAYS = ["gateway-0", "gateway-1"]
# With three bidders per gateway the embedded bidders serve. Standalone ones take over while a bidder has failed.
BIDDERS = [f"bidder-{index}" for index in range(3 * len(GATEWAYS))]
NODES = WALLETS + GATEWAYS + BIDDERS
HTTP_PORT, PEER_PORT, RAFT_PORT = 11000, 11001, 11002
ROUTER_ADDRESS = "192.0.2.254"
NO_RESPONSE = 0


@dataclass
class Call:
    """A request and its response. Times are seconds of the monotonic clock."""

    node: str
    request: str
    start_time: float
    end_time: float
    status: int
    body: str
    entity_tag: str = ""

    def parse_lines(self):
        return [json.loads(line) for line in self.body.splitlines()]


def get_address(node):
    return f"192.0.2.{NODES.index(node) + 1}"


def run_script(script):
    subprocess.run(["sh", "-ec", script], check=True)


def wait_until(description, get_value, timeout_seconds=180):
    """Returns the first true result of get_value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within timeout_seconds={timeout_seconds}")
        time.sleep(0.2)
    return value


class Cluster:
    """Must run in private network, mount and PID namespaces, whose end removes every node, rule and mount."""

    def __init__(self, launcher, output_directory):
        self.launcher = launcher
        self.output_directory = output_directory
        self.data_directory = output_directory / "data"
        self.processes = {}
        self.tokens = {}
        self.abandoned_connections = []
        self.environment = os.environ | {
            "SALTMARSH_SECRETS_DIR": str(self.data_directory / "secrets"),
            "SALTMARSH_REPLICAS": ",".join(f"{get_address(node)}:{RAFT_PORT}" for node in WALLETS),
            "SALTMARSH_WALLETS": ",".join(f"{get_address(node)}:{PEER_PORT}" for node in WALLETS),
            "SALTMARSH_JVM_OPTIONS": f"-Djava.io.tmpdir={self.data_directory} -XX:SoftMaxHeapSize=256m -Xmx1g",
        }

    def start_cluster(self):
        self.data_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "data", self.data_directory], check=True)
        run_script("""mount -t tmpfs run /run
            mount -t tmpfs shm /dev/shm
            ip link set lo up
            echo 1 > /proc/sys/net/ipv4/ip_forward""")
        for node in NODES:
            run_script(f"""ip netns add {node}
                ip link add name {node} type veth peer name eth0 netns {node}
                ip address add {ROUTER_ADDRESS} peer {get_address(node)} dev {node}
                ip link set dev {node} up
                ip -netns {node} address add {get_address(node)} peer {ROUTER_ADDRESS} dev eth0
                ip -netns {node} link set lo up
                ip -netns {node} link set eth0 up
                ip -netns {node} route add default via {ROUTER_ADDRESS}""")
        for arguments in ["init"], ["wallet", "format", "--data-dir", self.data_directory / WALLETS[0]]:
            subprocess.run([self.launcher, *arguments], env=self.environment, check=True, stdout=subprocess.DEVNULL)
        token_file = self.data_directory / "secrets/tokens"
        token_lines = token_file.read_text().splitlines()[1:]
        # No start, restart or wipe of a node may need the secrets.
        token_file.unlink()
        self.tokens = {name: secret for name, _, secret in map(str.split, token_lines)}
        for node in NODES:
            self.start_node(node)
        self.wait_for_readiness()
        self.wait_for_embedded_bidders()

    def start_node(self, node):
        role = node.split("-")[0]
        role_options = {
            "wallet": [f"--raft-port={RAFT_PORT}", "--snapshot-interval-seconds=10"],
            "gateway": ["--deadline-ms=250", "--warm-up-ms=500"],
            "bidder": ["--warm-up-ms=100"],
        }[role]
        command = ["ip", "netns", "exec", node, self.launcher, role, f"--name={node}", f"--host-id={node}",
                   f"--listen-host={get_address(node)}", f"--http-port={HTTP_PORT}", "--allow-plain-http",
                   f"--data-dir={self.data_directory / node}", *role_options]
        with open(self.output_directory / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(command, env=self.environment, stdout=log, stderr=log)

    def kill_node(self, node):
        process = self.get_running_process(node)
        process.kill()
        process.wait()

    def get_running_process(self, node):
        process = self.processes[node]
        if process.poll() is not None:
            raise RuntimeError(f"node={node} exited by itself with status={process.returncode}")
        return process

    def wait_for_readiness(self):
        for node in NODES:
            wait_until(f"status 200 from /readyz of node={node}",
                       lambda: self.get_running_process(node) and self.send_request(node, "GET", "/readyz").status == 200)

    def wait_for_embedded_bidders(self):
        for node in GATEWAYS:
            wait_until(f"a serving embedded bidder on node={node}",
                       lambda: self.read_metric(node, 'saltmarsh_gateway_embedded_bidder{state="serving"}'))

    def wait_for_embedded_auctions(self):
        """Needs bid requests on every gateway."""
        name = "saltmarsh_gateway_embedded_auctions_total"
        for node in GATEWAYS:
            start_count = self.read_metric(node, name)
            wait_until(f"an auction of the embedded bidder of node={node}", lambda: self.read_metric(node, name) > start_count)

    def read_metric(self, node, name):
        lines = self.send_request(node, "GET", "/metrics").body.splitlines()
        return float(next(line for line in lines if line.startswith(f"{name} ")).split()[-1])

    def read_ledger(self, path):
        """Returns the first call with status 200 on any replica."""
        def try_replicas():
            calls = (self.send_request(node, "GET", path) for node in WALLETS)
            return next((call for call in calls if call.status == 200), None)

        return wait_until(f"status 200 from path={path}", try_replicas)

    def send_request(self, node, method, path, body=None, content_type="application/json", timeout_seconds=15, if_match=None):
        """After a timeout the connection stays open, as the node sees it when the caller's FIN is lost."""
        token = self.tokens["bid" if path == "/openrtb2/bid" else "admin"]
        connection = http.client.HTTPConnection(get_address(node), HTTP_PORT, timeout=timeout_seconds)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": content_type} | ({"If-Match": if_match} if if_match else {})
        entity_tag = ""
        start_time = time.monotonic()
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            status, text = response.status, response.read().decode()
            entity_tag = response.getheader("ETag", "")
            connection.close()
        except TimeoutError:
            status, text = NO_RESPONSE, "timeout"
            self.abandoned_connections.append(connection)
        except (OSError, http.client.HTTPException) as error:
            status, text = NO_RESPONSE, repr(error)
            connection.close()
        return Call(node, f"{method} {path}", start_time, time.monotonic(), status, text, entity_tag)
