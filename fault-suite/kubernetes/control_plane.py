"""A Kubernetes control plane without kubelets, and a client of its API."""

import http.client
import json
import os
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

HOST_ADDRESS = "192.0.2.1"
API_PORT = 6443
TOKEN = "chart-check"
WAIT_TIMEOUT_SECONDS = 120
CONTROLLERS = (
    "deployment,replicaset,statefulset,job,disruption,serviceaccount,persistentvolume-binder,pvc-protection,"
    "endpointslice,garbagecollector"
)

# The API server signs its own certificate, and a kubelet's probe verifies none.
UNVERIFIED_TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
UNVERIFIED_TLS.check_hostname = False
UNVERIFIED_TLS.verify_mode = ssl.CERT_NONE

connections = threading.local()


def run_command(*arguments: object, standard_input: str | None = None) -> str:
    result = subprocess.run([*map(str, arguments)], input=standard_input, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with status={result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


def start_process(log_file: Path, *arguments: object, **options: Any) -> subprocess.Popen:
    with log_file.open("a") as log:
        return subprocess.Popen([*map(str, arguments)], stdout=log, stderr=subprocess.STDOUT, **options)


def wait_until(description: str, condition: Callable[[], Any]) -> Any:
    """Returns the first true result of `condition`. A connection error counts as false."""
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError(f"waited {WAIT_TIMEOUT_SECONDS} s until {description}")


def call_api(method: str, path: str, body: dict | None = None) -> tuple[int, dict]:
    if not hasattr(connections, "api"):
        connections.api = http.client.HTTPSConnection(HOST_ADDRESS, API_PORT, context=UNVERIFIED_TLS)
    content_type = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": content_type}
    try:
        connections.api.request(method, path, None if body is None else json.dumps(body), headers)
        response = connections.api.getresponse()
        content = response.read()
    except OSError:
        connections.api.close()
        raise
    return response.status, json.loads(content) if content.startswith(b"{") else {}


def require_api(method: str, path: str, body: dict | None = None) -> dict:
    status, content = call_api(method, path, body)
    if status >= 300:
        raise RuntimeError(f"{method} {path} got status={status}: {content.get('message')}")
    return content


def start_control_plane(directory: Path) -> None:
    """Also sets $KUBECONFIG."""
    directory.mkdir()
    key_file = directory / "service-accounts.key"
    run_command("openssl", "ecparam", "-genkey", "-noout", "-name", "prime256v1", "-out", key_file)
    (directory / "tokens.csv").write_text(f"{TOKEN},admin,1,system:masters\n")
    configuration_file = directory / "kubeconfig"
    configuration_file.touch(mode=0o600)
    configuration_file.write_text(json.dumps({
        "clusters": [{"name": "test", "cluster": {"server": f"https://{HOST_ADDRESS}:{API_PORT}", "insecure-skip-tls-verify": True}}],
        "users": [{"name": "test", "user": {"token": TOKEN}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        "current-context": "test",
    }))
    os.environ["KUBECONFIG"] = str(configuration_file)

    start_process(directory / "etcd.log", "etcd", f"--data-dir={directory}/etcd", "--unsafe-no-fsync")
    start_process(
        directory / "api-server.log", "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379",
        f"--advertise-address={HOST_ADDRESS}", f"--secure-port={API_PORT}", f"--cert-dir={directory}",
        f"--token-auth-file={directory}/tokens.csv", "--service-cluster-ip-range=10.96.0.0/16",
        f"--service-account-key-file={key_file}", f"--service-account-signing-key-file={key_file}",
        "--service-account-issuer=https://kubernetes.default.svc",
        # The first copies a node's zone to its pods. The second would taint the nodes, which have no kubelet.
        "--feature-gates=PodTopologyLabelsAdmission=true", "--disable-admission-plugins=TaintNodesByCondition",
    )
    wait_until("the API server is ready", lambda: call_api("GET", "/readyz")[0] == 200)
    common_options = [f"--kubeconfig={configuration_file}", "--leader-elect=false", "--secure-port=0"]
    start_process(
        directory / "controllers.log", "kube-controller-manager", *common_options, f"--controllers={CONTROLLERS}",
        "--pvclaimbinder-sync-period=1s",
    )
    start_process(directory / "scheduler.log", "kube-scheduler", *common_options)
