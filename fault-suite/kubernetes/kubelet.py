"""Stands in for the kubelets, the network plugin and the cluster's DNS server.

A pod is one process in its own network, mount and PID namespaces, with a new IP address. The checkout and the machine's
/usr are its image. Memory and CPU limits are shown to the JVM, and not enforced.
"""

import base64
import http.client
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
from datetime import datetime, timezone
from pathlib import Path

from control_plane import HOST_ADDRESS, UNVERIFIED_TLS, call_api, require_api, run_command, start_process

CHECKOUT = Path(__file__).resolve().parents[2]
NAMESPACE = "ads"
API_PATH = f"/api/v1/namespaces/{NAMESPACE}"
ZONE_LABEL = "topology.kubernetes.io/zone"
ZONES_BY_NODE = {f"machine-{letter}": f"zone-{index % 3}" for index, letter in enumerate("abcdef")}
POLL_SECONDS = 0.1


def create_network(directory: Path) -> None:
    run_command("mount", "-t", "tmpfs", "run", "/run")
    (directory / "resolv.conf").write_text(f"nameserver {HOST_ADDRESS}\n")
    run_command("mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf")
    run_command("ip", "-batch", "-", standard_input=f"""link set lo up
        link add pods up type bridge
        address add {HOST_ADDRESS}/24 dev pods\n""")


def parse_bytes(quantity: str) -> int:
    return int(quantity[:-2]) << {"Mi": 20, "Gi": 30}[quantity[-2:]]


class NameServer:
    """Serves the records of the headless services, from the endpoint slices that Kubernetes computes."""

    def __init__(self, directory: Path):
        self.hosts_file = directory / "hosts"
        self.hosts_file.touch()
        self.withheld_names: set[str] = set()
        self.process = start_process(
            directory / "dns.log", "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts",
            "--local=/#/", f"--addn-hosts={self.hosts_file}")

    def update_records(self) -> None:
        # The name "wallets.test" has every replica's address, one that drops packets, and one that refuses connections.
        lines = ["192.0.2.254 wallets.test", f"{HOST_ADDRESS} wallets.test"]
        for endpoint_slice in require_api("GET", f"/apis/discovery.k8s.io/v1/namespaces/{NAMESPACE}/endpointslices")["items"]:
            service = endpoint_slice["metadata"]["labels"]["kubernetes.io/service-name"]
            for endpoint in endpoint_slice["endpoints"] or []:
                name = endpoint.get("hostname")
                if name and name not in self.withheld_names and endpoint["conditions"]["ready"]:
                    alias = " wallets.test" if service.endswith("-wallet") else ""
                    lines.append(f"{endpoint['addresses'][0]} {name}.{service}.{NAMESPACE}.svc.cluster.local{alias}")
        content = "\n".join(sorted(lines)) + "\n"
        if content != self.hosts_file.read_text():
            self.hosts_file.with_suffix(".new").write_text(content)
            self.hosts_file.with_suffix(".new").replace(self.hosts_file)
            self.process.send_signal(signal.SIGHUP)


class Pod:
    """Runs the only container of a pod, once. `manifest` is replaced as the API server's copy changes."""

    def __init__(self, manifest: dict, index: int, directory: Path):
        self.manifest = manifest
        self.name: str = manifest["metadata"]["name"]
        self.index = index
        self.address = f"192.0.2.{index}"
        self.volume_root = directory / "volumes"
        self.log_file = directory / f"{self.name}-{index}.log"
        (self.container,) = manifest["spec"]["containers"]
        self.limit_bytes = parse_bytes(self.container["resources"]["limits"]["memory"])
        self.peak_bytes = 0
        self.has_started = False
        self.is_ready = False
        self.exit_status: int | None = None

    def is_terminating(self) -> bool:
        return "deletionTimestamp" in self.manifest["metadata"]

    def run_pod(self) -> None:
        self.create_interface()
        process, pid = self.start_container()
        self.report_status("Running")
        next_probe_time = 0.0
        while process.poll() is None and not self.is_terminating():
            if "readinessProbe" in self.container and time.monotonic() >= next_probe_time:
                next_probe_time = time.monotonic() + self.container["readinessProbe"]["periodSeconds"]
                self.run_probes()
                self.record_memory(pid)
            time.sleep(POLL_SECONDS)
        if process.poll() is None:
            os.kill(pid, signal.SIGTERM)
            try:
                process.wait(self.manifest["spec"]["terminationGracePeriodSeconds"])
            except subprocess.TimeoutExpired:
                os.kill(pid, signal.SIGKILL)
        self.exit_status = process.wait()
        self.is_ready = False
        # The address stops answering, as that of a deleted pod does.
        run_command("ip", "-batch", "-", standard_input=f"link delete pod{self.index}\nnetns delete pod{self.index}\n")
        self.report_status("Succeeded" if self.exit_status == 0 else "Failed")
        if self.is_terminating():
            options = {"gracePeriodSeconds": 0, "preconditions": {"uid": self.manifest["metadata"]["uid"]}}
            call_api("DELETE", f"{API_PATH}/pods/{self.name}", options)

    def create_interface(self) -> None:
        name = f"pod{self.index}"
        run_command("ip", "-batch", "-", standard_input=f"""netns add {name}
            link add {name} up master pods type veth peer name eth0 netns {name}\n""")
        run_command("ip", "-netns", name, "-batch", "-", standard_input=f"""link set lo up
            link set eth0 up
            address add {self.address}/24 dev eth0\n""")

    def start_container(self) -> tuple[subprocess.Popen, int]:
        """Returns the sandbox, and the process id that its first process has outside it."""
        environment = {variable["name"]: self.resolve_variable(variable) for variable in self.container.get("env", [])}
        command = [
            re.sub(r"\$\((\w+)\)", lambda reference: environment.get(reference[1], reference[0]), argument)
            for argument in self.container["command"] + self.container["args"]
        ]
        environment |= {
            "PATH": f"{CHECKOUT}/bin:/usr/bin",
            "JAVA_HOME": os.environ["JAVA_HOME"],
            "JAVA_TOOL_OPTIONS": f"-XX:MaxRAM={self.limit_bytes} -XX:ActiveProcessorCount={self.container['resources']['limits']['cpu']}",
        }
        security = self.manifest["spec"]["securityContext"]
        options = ["--unshare-user", "--uid", security["runAsUser"], "--gid", security["runAsGroup"], "--unshare-pid", "--as-pid-1"]
        options += ["--proc", "/proc", "--dev", "/dev", "--tmpfs", "/dev/shm", "--clearenv"]
        for name, value in environment.items():
            options += ["--setenv", name, value]
        volumes = {volume["name"]: volume for volume in self.manifest["spec"]["volumes"]}
        for mount in self.container["volumeMounts"]:
            options += ["--ro-bind" if mount.get("readOnly") else "--bind", self.prepare_volume(volumes[mount["name"]]), mount["mountPath"]]
        # These follow the volumes, because the one at /tmp would hide a checkout in that directory.
        for path in ["/usr", "/bin", "/lib", "/lib64", "/etc/resolv.conf", "/etc/alternatives", CHECKOUT, os.environ["JAVA_HOME"]]:
            options += ["--ro-bind-try", path, path]
        if self.container["securityContext"]["readOnlyRootFilesystem"]:
            options += ["--remount-ro", "/"]
        read_descriptor, write_descriptor = os.pipe()
        process = start_process(
            self.log_file, "ip", "netns", "exec", f"pod{self.index}", "bwrap", "--info-fd", write_descriptor, *options, *command,
            pass_fds=[write_descriptor])
        os.close(write_descriptor)
        with open(read_descriptor) as information:
            return process, json.load(information)["child-pid"]

    def resolve_variable(self, variable: dict) -> str:
        if "value" in variable:
            return variable["value"]
        return {
            "metadata.name": self.name,
            "status.podIP": self.address,
            "spec.nodeName": self.manifest["spec"]["nodeName"],
            f"metadata.labels['{ZONE_LABEL}']": self.manifest["metadata"]["labels"].get(ZONE_LABEL, ""),
        }[variable["valueFrom"]["fieldRef"]["fieldPath"]]

    def prepare_volume(self, volume: dict) -> Path:
        if "persistentVolumeClaim" in volume:
            claim = require_api("GET", f"{API_PATH}/persistentvolumeclaims/{volume['persistentVolumeClaim']['claimName']}")
            directory = self.volume_root / claim["spec"]["volumeName"]
        else:
            directory = self.volume_root / f"pod{self.index}-{volume['name']}"
        directory.mkdir(parents=True, exist_ok=True)
        if "secret" in volume:
            for key, content in require_api("GET", f"{API_PATH}/secrets/{volume['secret']['secretName']}")["data"].items():
                (directory / key).write_bytes(base64.b64decode(content))
                (directory / key).chmod(volume["secret"]["defaultMode"])
        return directory

    def run_probes(self) -> None:
        """A pod is ready once all three probes have passed, and one failure ends that."""
        self.has_started = self.has_started or (self.run_probe("startupProbe") and self.run_probe("livenessProbe"))
        is_ready = self.has_started and self.run_probe("readinessProbe")
        if is_ready != self.is_ready:
            self.is_ready = is_ready
            self.report_status("Running")

    def run_probe(self, probe_name: str) -> bool:
        probe = self.container[probe_name]
        target = probe["httpGet"]
        assert target["scheme"] == "HTTPS", f"{probe_name} has scheme={target['scheme']}"
        port = next(port["containerPort"] for port in self.container["ports"] if port["name"] == target["port"])
        connection = http.client.HTTPSConnection(self.address, port, timeout=probe["timeoutSeconds"], context=UNVERIFIED_TLS)
        try:
            connection.request("GET", target["path"])
            return 200 <= connection.getresponse().status < 400
        except OSError:
            return False
        finally:
            connection.close()

    def record_memory(self, pid: int) -> None:
        if peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text()):
            self.peak_bytes = int(peak[1]) << 10

    def report_status(self, phase: str) -> None:
        now = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        condition = {"type": "Ready", "status": str(self.is_ready), "lastTransitionTime": now}
        status = {"phase": phase, "podIP": self.address, "podIPs": [{"ip": self.address}], "conditions": [condition]}
        call_api("PATCH", f"{API_PATH}/pods/{self.name}/status", {"metadata": {"uid": self.manifest["metadata"]["uid"]}, "status": status})


class Kubelet:
    """Runs the pods of every node."""

    def __init__(self, directory: Path):
        self.directory = directory
        self.name_server = NameServer(directory)
        self.pods_by_uid: dict[str, Pod] = {}
        self.pod_indexes = itertools.count(2)
        for name, zone in ZONES_BY_NODE.items():
            require_api("POST", "/api/v1/nodes", {
                "metadata": {"name": name, "labels": {"kubernetes.io/hostname": name, ZONE_LABEL: zone}},
                "status": {"capacity": {"cpu": 16, "memory": "64Gi", "pods": 100}, "conditions": [{"type": "Ready", "status": "True"}]},
            })
        for index in range(10):
            require_api("POST", "/api/v1/persistentvolumes", {
                "metadata": {"name": f"volume-{index}"},
                "spec": {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}},
            })
        threading.Thread(target=self.follow_pods, daemon=True).start()

    def list_pods(self) -> list[Pod]:
        """Returns every pod that has run, oldest first."""
        return list(self.pods_by_uid.values())

    def find_pod(self, name: str) -> Pod:
        return [pod for pod in self.list_pods() if pod.name == name][-1]

    def follow_pods(self) -> None:
        while True:
            for manifest in require_api("GET", f"{API_PATH}/pods")["items"]:
                uid = manifest["metadata"]["uid"]
                if uid in self.pods_by_uid:
                    self.pods_by_uid[uid].manifest = manifest
                elif "nodeName" in manifest["spec"]:
                    self.pods_by_uid[uid] = Pod(manifest, next(self.pod_indexes), self.directory)
                    threading.Thread(target=self.pods_by_uid[uid].run_pod, daemon=True).start()
            self.name_server.update_records()
            time.sleep(2 * POLL_SECONDS)
