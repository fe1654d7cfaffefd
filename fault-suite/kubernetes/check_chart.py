"""Installs the chart as docs/kubernetes.md says, and changes the cluster under load. `run` starts it in new namespaces."""

import collections
import contextlib
import http.client
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from control_plane import UNVERIFIED_TLS, call_api, require_api, run_command, start_control_plane, start_process, wait_until
from kubelet import API_PATH, CHECKOUT, NAMESPACE, ZONES_BY_NODE, Kubelet, Pod, create_network

CHART = CHECKOUT / "deploy/helm/saltmarsh"
DOMAIN = f"{NAMESPACE}.svc.cluster.local"
PRICE_MICROS = 1000
BID_REQUEST = json.dumps({"id": "1", "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]})
CAMPAIGN = {
    "id": "sale", "advertiser_id": "acme", "budget_micros": 1_000_000_000, "bid_price_micros": PRICE_MICROS,
    "creatives": [{"id": "c1", "width": 300, "height": 250, "markup": "x"}],
}

# Fifteen nodes share a few CPUs, so they get a long deadline, no warm-up and no optimizing compiler.
JVM_ENVIRONMENT = [{"name": "SALTMARSH_JVM_OPTIONS", "value": "-XX:TieredStopAtLevel=1"}]
VALUES = {
    "image": {"repository": "saltmarsh"},
    "wallet": {"env": JVM_ENVIRONMENT, "resources": {"limits": {"cpu": 2, "memory": "1536Mi"}}},
    "gateway": {
        "replicas": 3, "drainGraceSeconds": 2, "env": JVM_ENVIRONMENT, "resources": {"limits": {"cpu": 2, "memory": "1536Mi"}},
        "options": ["--deadline-ms=2000", "--warm-up-ms=0"],
    },
    "bidder": {"env": JVM_ENVIRONMENT, "options": ["--warm-up-ms=0", "--wallets=wallets.test:7401"]},
}

START_TIME = time.monotonic()


def print_step(description: str) -> None:
    print(f"{time.monotonic() - START_TIME:5.1f} s  {description}")


def exit_after_thread_failure(failure: threading.ExceptHookArgs) -> None:
    sys.__excepthook__(failure.exc_type, failure.exc_value, failure.exc_traceback)
    os._exit(1)


class Load:
    """Sends bid requests through HAProxy, and counts their results."""

    def __init__(self, token: str):
        self.token = token
        self.is_stopping = False
        self.results: list[str] = []
        self.threads = [threading.Thread(target=self.send_requests, daemon=True) for _ in range(4)]
        for thread in self.threads:
            thread.start()

    def send_requests(self) -> None:
        connection = http.client.HTTPSConnection("127.0.0.1", 7443, context=UNVERIFIED_TLS)
        while not self.is_stopping:
            connection.request("POST", "/openrtb2/bid", BID_REQUEST, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            response.read()
            result = response.getheader("X-No-Bid-Reason", str(response.status))
            self.results.append(result)
            if result != "200":
                print_step(f"A request got {result}")
            time.sleep(0.02)

    def stop_load(self) -> collections.Counter:
        self.is_stopping = True
        for thread in self.threads:
            thread.join()
        return collections.Counter(self.results)


class ChartCheck:
    def __init__(self, directory: Path):
        self.directory = directory
        self.secrets = directory / "secrets"
        self.values_file = directory / "values.json"
        self.values_file.write_text(json.dumps(VALUES))
        os.environ |= {"HOME": str(directory), "JAVA_HOME": run_command(CHECKOUT / "bin/find-jdk").strip()}
        create_network(directory)
        with ThreadPoolExecutor() as executor:
            secret_files = executor.submit(self.create_secret_files)
            start_control_plane(directory / "control-plane")
            secret_files.result()
        self.tokens = dict(line.split()[::2] for line in (self.secrets / "tokens").read_text().splitlines()[1:] if len(line.split()) == 3)
        self.tls = ssl.create_default_context(cafile=self.secrets / "tls.crt")
        self.kubelet = Kubelet(directory)

    def create_secret_files(self) -> None:
        run_command(CHECKOUT / "bin/saltmarsh", "init", "--secrets-dir", self.secrets)
        run_command(
            "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-subj", "/CN=saltmarsh",
            "-addext", f"subjectAltName=DNS:*.saltmarsh-wallet.{DOMAIN},DNS:*.saltmarsh-gateway.{DOMAIN}",
            "-keyout", self.secrets / "tls.key", "-out", self.secrets / "tls.crt")

    def run_helm(self, command: str, *options: str) -> str:
        return run_command("helm", command, "saltmarsh", CHART, "--namespace", NAMESPACE, "--values", self.values_file, *options)

    def call_node(self, pod_name: str, method: str, path: str, body: dict | None = None) -> tuple[int, str]:
        role = pod_name.split("-")[1]
        connection = http.client.HTTPSConnection(
            f"{pod_name}.saltmarsh-{role}.{DOMAIN}", {"wallet": 7400, "gateway": 7410}[role], timeout=10, context=self.tls)
        headers = {"Authorization": f"Bearer {self.tokens['admin']}", "Content-Type": "application/json"}
        connection.request(method, path, body and json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, response.read().decode()

    def call_wallet(self, method: str, path: str, body: dict | None = None, index: int = 1) -> dict:
        status, content = self.call_node(f"saltmarsh-wallet-{index}", method, path, body)
        assert status < 300, f"{method} {path} got status={status}: {content}"
        return json.loads(content)

    def wait_until_ready(self, pod_count: int) -> None:
        def are_ready() -> bool:
            self.require_clean_exits()
            running_pods = [pod for pod in self.kubelet.list_pods() if pod.exit_status is None]
            return len(running_pods) == pod_count and all(pod.is_ready and not pod.is_terminating() for pod in running_pods)

        wait_until(f"{pod_count} pods are ready", are_ready)

    def require_clean_exits(self) -> None:
        for pod in self.kubelet.list_pods():
            assert pod.exit_status in (None, 0), f"{pod.name} exited with status={pod.exit_status}; see {pod.log_file}"

    def create_namespace(self) -> None:
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        require_api("POST", "/api/v1/namespaces", {"metadata": {"name": NAMESPACE, "labels": labels}})
        for name, file_names in {"cluster": ["ca.pem", "node.pem", "node-key.pem"], "https": ["tls.crt", "tls.key"], "tokens": ["tokens"]}.items():
            content = {file_name: (self.secrets / file_name).read_text() for file_name in file_names}
            require_api("POST", f"{API_PATH}/secrets", {"metadata": {"name": f"saltmarsh-{name}"}, "stringData": content})
        # The Prometheus Operator's schemas are not installed, so its two kinds accept any content.
        for kind in ("PodMonitor", "PrometheusRule"):
            schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
            require_api("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", {
                "metadata": {"name": f"{kind.lower()}s.monitoring.coreos.com"},
                "spec": {
                    "group": "monitoring.coreos.com", "scope": "Namespaced", "names": {"kind": kind, "plural": f"{kind.lower()}s"},
                    "versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}],
                },
            })

    def validate_optional_resources(self) -> None:
        manifests = self.run_helm("template", "--set", "format=true,zones=false,monitoring.enabled=true,bidder.autoscaling.enabled=true")
        accepted = run_command(
            "kubectl", "apply", "--server-side", "--dry-run=server", "--validate=strict", "--filename=-",
            standard_input=manifests)
        for kind in ("horizontalpodautoscaler", "podmonitor", "prometheusrule", "job"):
            assert kind in accepted, f"the chart has no {kind}: {accepted}"

    def start_haproxy(self) -> subprocess.Popen:
        """Only the names and paths differ from the shipped file. No name resolves yet."""
        (self.secrets / "haproxy.pem").write_text((self.secrets / "tls.crt").read_text() + (self.secrets / "tls.key").read_text())
        configuration = (CHECKOUT / "deploy/haproxy.cfg").read_text()
        configuration = configuration.replace("/etc/haproxy/saltmarsh.pem", f"{self.secrets}/haproxy.pem")
        configuration = configuration.replace("/etc/saltmarsh/https.pem", f"{self.secrets}/tls.crt")
        server_lines = "".join(re.findall(r"(?m)^ +server g1.*\n", configuration))
        configuration = re.sub(r"(?m)^ +server .*\n", "", configuration)
        for index in range(4):
            host = f"saltmarsh-gateway-{index}.saltmarsh-gateway.{DOMAIN}"
            configuration += server_lines.replace("g1.example.net", host).replace("server g1", f"server g{index}")
        (self.directory / "haproxy.cfg").write_text(configuration)
        return start_process(self.directory / "haproxy.log", "haproxy", "-db", "-f", self.directory / "haproxy.cfg")

    def check_locations(self) -> None:
        for node in self.call_wallet("GET", "/v1/cluster")["nodes"]:
            node_name = self.kubelet.find_pod(node["name"]).manifest["spec"]["nodeName"]
            assert (node["host_id"], node["zone"]) == (node_name, ZONES_BY_NODE[node_name]), f"{node} runs on {node_name}"

    def evict_pod(self, name: str) -> int:
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        return call_api("POST", f"{API_PATH}/pods/{name}/eviction", eviction)[0]

    def replace_pod(self, name: str, protected_name: str) -> Pod:
        """Returns the successor once it listens. Its DNS record is withheld until the caller releases it."""
        predecessor = self.kubelet.find_pod(name)
        wait_until(f"{name} is evicted", lambda: self.evict_pod(name) == 201)
        assert self.evict_pod(protected_name) == 429, f"no disruption budget protects {protected_name}"
        wait_until(f"{name} has exited", lambda: predecessor.exit_status is not None)
        self.kubelet.name_server.withheld_names.add(name)
        wait_until(f"{name} has a successor", lambda: self.kubelet.find_pod(name) is not predecessor)
        wait_until(f"{name} listens", lambda: self.kubelet.find_pod(name).has_started)
        return self.kubelet.find_pod(name)

    def publish_record(self, pod: Pod) -> float:
        self.kubelet.name_server.withheld_names.remove(pod.name)
        wait_until(f"{pod.name} has its record", lambda: f"{pod.address} " in self.kubelet.name_server.hosts_file.read_text())
        return time.monotonic()

    def replace_first_replica_and_its_disk(self) -> None:
        """The first replica is the one that was formatted, so an empty disk must make it copy the ledger."""
        require_api("DELETE", f"{API_PATH}/persistentvolumeclaims/data-saltmarsh-wallet-0")
        record_time = self.publish_record(self.replace_pod("saltmarsh-wallet-0", protected_name="saltmarsh-wallet-1"))
        wait_until("a gateway reaches it", lambda: "saltmarsh_wallet_connections 3" in self.call_node("saltmarsh-gateway-1", "GET", "/healthz/metrics")[1])
        print_step(f"A gateway reached the replica at its new address {time.monotonic() - record_time:.1f} s after its record")
        wait_until("it is ready", lambda: self.kubelet.find_pod("saltmarsh-wallet-0").is_ready)
        assert self.call_wallet("GET", "/v1/campaigns/sale", index=0)["budget_micros"] == CAMPAIGN["budget_micros"]

    def replace_gateway(self) -> None:
        pod = self.replace_pod("saltmarsh-gateway-0", protected_name="saltmarsh-gateway-1")
        wait_until("it is ready", lambda: pod.is_ready)
        record_time = self.publish_record(pod)
        wait_until("HAProxy sends it requests", lambda: any(
            line.startswith("saltmarsh_gateway_request_duration_seconds_count") and float(line.split()[-1]) > 0
            for line in self.call_node(pod.name, "GET", "/metrics")[1].splitlines()))
        print_step(f"HAProxy used the gateway at its new address {time.monotonic() - record_time:.1f} s after its record")

    def check_second_installation(self) -> None:
        """The job must find the ledger on the claim, which Helm must not have deleted."""
        claim_path = f"{API_PATH}/persistentvolumeclaims/data-saltmarsh-wallet-0"
        claim_uid = require_api("GET", claim_path)["metadata"]["uid"]
        run_command("helm", "uninstall", "saltmarsh", "--namespace", NAMESPACE)
        wait_until("the replica has exited", lambda: self.kubelet.find_pod("saltmarsh-wallet-0").exit_status is not None)
        with contextlib.suppress(RuntimeError):
            self.run_helm("install", "--set", "format=true")
        job_log = self.kubelet.list_pods()[-1].log_file.read_text()
        assert "already belongs to a cluster" in job_log, f"the last pod logged: {job_log}"
        metadata = require_api("GET", claim_path)["metadata"]
        assert metadata["uid"] == claim_uid and "deletionTimestamp" not in metadata, f"the claim has metadata={metadata}"

    def run_checks(self) -> None:
        print_step("Installing the chart")
        self.create_namespace()
        haproxy = self.start_haproxy()
        self.run_helm("install", "--set", "format=true")
        self.validate_optional_resources()
        self.wait_until_ready(3 + 3 + 9)
        assert haproxy.poll() is None, "HAProxy does not start while names are missing"
        self.check_locations()
        self.call_wallet("PUT", "/v1/campaigns/sale", CAMPAIGN)
        wait_until("every cell has the campaign", lambda: all(
            lease["catalog_version"] > 0 and lease["held_micros"] > 0 for lease in self.call_wallet("GET", "/v1/cluster")["leases"]))
        load = Load(self.tokens["bid"])

        print_step("Scaling down by a gateway and three bidders, with the value 'format' still set")
        self.run_helm("upgrade", "--set", "format=true,gateway.replicas=2")
        self.wait_until_ready(3 + 2 + 6)
        print_step("Replacing the first replica and its disk")
        self.replace_first_replica_and_its_disk()
        print_step("Replacing a gateway")
        self.replace_gateway()
        print_step("Replacing every bidder")
        run_command("kubectl", "--namespace", NAMESPACE, "rollout", "restart", "deployment/saltmarsh-bidder")
        run_command("kubectl", "--namespace", NAMESPACE, "rollout", "status", "deployment/saltmarsh-bidder", "--timeout=2m")
        print_step("Waiting until the wallet has removed the third gateway")
        wait_until("it is removed", lambda: all(node["name"] != "saltmarsh-gateway-2" for node in self.call_wallet("GET", "/v1/cluster")["nodes"]))
        self.wait_until_ready(3 + 2 + 6)
        # A revocation gets 503 while a registered gateway does not confirm it.
        self.call_wallet("DELETE", "/v1/tokens/read-only")

        results = load.stop_load()
        print_step(f"Requests by result: {dict(results)}")
        assert results.keys() == {"200"}, "a request got no bid"
        wait_until("every bid is charged", lambda: self.call_wallet("GET", "/v1/campaigns/sale/spend")["spent_micros"] == results["200"] * PRICE_MICROS)
        assert self.call_wallet("GET", "/v1/receipts:reconcile")["reconciled"], "the receipts do not reconcile"
        assert [pod.name for pod in self.kubelet.list_pods()].count("saltmarsh-wallet-0") == 2
        assert sum("format" in pod.name for pod in self.kubelet.list_pods()) == 1, "the ledger was formatted again"
        for pod in self.kubelet.list_pods():
            assert pod.peak_bytes <= pod.limit_bytes, f"{pod.name} had peak_bytes={pod.peak_bytes}, above limit_bytes={pod.limit_bytes}"
        print_step("Installing again, with the value 'format'")
        self.check_second_installation()


def main() -> None:
    threading.excepthook = exit_after_thread_failure
    directory = Path(sys.argv[1]).resolve()
    ChartCheck(directory).run_checks()
    for name in ("volumes", "control-plane/etcd"):
        shutil.rmtree(directory / name, ignore_errors=True)
    print_step("The chart passed")
    os._exit(0)


if __name__ == "__main__":
    main()
