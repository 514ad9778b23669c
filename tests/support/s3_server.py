"""A real S3 server on loopback: MinIO, which `./run test` installs from conda-forge."""

import hashlib
import os
import shutil
import socket
import subprocess
import xml.etree.ElementTree as ET
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import wait_until

CACHE = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
MINIO = shutil.which("minio") or shutil.which(CACHE / "adhex/s3-server/bin/minio")
KEY_ID, SECRET = "tester", "not/a+real:secret"


@dataclass
class S3Server:
    process: "subprocess.Popen[bytes]"
    url: str
    certificate: Path | None

    @property
    def environment(self) -> dict[str, str]:
        """Every variable that adhex reads, so that none of the caller's own leads elsewhere."""
        return {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_ENDPOINT_URL_S3": "",
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_SESSION_TOKEN": "",
            "AWS_REGION": "",
            "AWS_DEFAULT_REGION": "eu-north-1",
            "AWS_CA_BUNDLE": str(self.certificate or ""),
            "no_proxy": "*",
        }

    def request(self, method: str, path: str, service: str = "s3", form: str = "") -> str | None:
        """The body of the response to curl, or None if it failed. `path` may have curl's ranges."""
        command = ["curl", "-sf", "--noproxy", "*", "-X", method, "--data", form]
        command += ["-H", f"x-amz-content-sha256: {hashlib.sha256(form.encode()).hexdigest()}"]
        command += ["--aws-sigv4", f"aws:amz:eu-north-1:{service}", "-u", f"{KEY_ID}:{SECRET}"]
        command += ["--cacert", str(self.certificate)] if self.certificate else []
        done = subprocess.run(
            [*command, f"{self.url}/{path}"], capture_output=True, text=True, check=False
        )
        return done.stdout if done.returncode == 0 else None

    def assume_role(self) -> str:
        """The XML of some temporary keys."""
        return self.request("POST", "", "sts", "Action=AssumeRole&Version=2011-06-15") or ""

    def objects(self, bucket: str) -> list[str]:
        """The first thousand."""
        listing = ET.fromstring(self.request("GET", f"{bucket}/") or "")
        return [key.text or "" for key in listing.findall(".//{*}Key")]


@contextmanager
def s3_server(folder: Path, *, tls: bool = False) -> Iterator[S3Server]:
    assert MINIO
    certificates = folder / "certificates"
    certificates.mkdir(parents=True)
    if tls:
        make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout private.key -out public.crt"
        make += " -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        subprocess.run(make.split(), cwd=certificates, capture_output=True, check=True)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    settings = {"ROOT_USER": KEY_ID, "ROOT_PASSWORD": SECRET, "SITE_REGION": "eu-north-1"}
    settings |= {"UPDATE": "off", "BROWSER": "off"}  # It then calls nobody, and has one port.
    options = ["--quiet", "--address", address, "--certs-dir", certificates]
    with (
        (folder / "log").open("w") as log,
        subprocess.Popen(
            [MINIO, "server", *options, folder / "data"],
            env={"HOME": str(folder)} | {f"MINIO_{key}": text for key, text in settings.items()},
            stdout=log,
            stderr=log,
        ) as process,
    ):
        try:
            url = f"{'https' if tls else 'http'}://{address}"
            server = S3Server(process, url, certificates / "public.crt" if tls else None)
            wait_until(lambda: server.request("GET", "") or process.poll() is not None)
            assert process.poll() is None, (folder / "log").read_text()
            yield server
        finally:
            process.kill()
