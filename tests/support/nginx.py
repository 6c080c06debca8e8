"""A real nginx in front of nodes."""

import contextlib
import socket
import subprocess
import tempfile
from pathlib import Path

from support.cluster import reserve_port_block
from support.system import require_programs, wait_until


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_nginx(first_port, backup_port, directives):
    """Yield the URL of an nginx that sends each request to `first_port`, and any repetition to `backup_port`."""
    require_programs("nginx")
    with tempfile.TemporaryDirectory() as directory, reserve_port_block() as reservation:
        port = reservation.getsockname()[1] + 1
        paths = "".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        Path(directory, "nginx.conf").write_text(f"""
            user daemon; daemon off; master_process off; pid nginx.pid; events {{}}
            http {{
                access_log off; {paths}
                upstream nodes {{ server 127.0.0.1:{first_port} max_fails=0; server 127.0.0.1:{backup_port} backup; }}
                server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes; {directives} }} }}
            }}""")
        with subprocess.Popen(["nginx", "-e", "stderr", "-c", "nginx.conf", "-p", directory]) as process:
            try:
                wait_until(lambda: is_listening(port))
                yield f"http://127.0.0.1:{port}"
            finally:
                process.kill()
