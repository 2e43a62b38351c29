"""Runs test/clients/apps/payload/writes.test.js against new databases. It needs `npm ci --prefix test/clients/apps/payload`."""
import concurrent.futures
import os
import pathlib
import re
import shutil
import signal
import subprocess
import tempfile
import time

from cluster import IS_CONTROL, Cluster

APPS_DIRECTORY = pathlib.Path(__file__).resolve().parents[1] / "clients" / "apps"
RUN_COUNT = 4 if IS_CONTROL else 24
PARALLEL_RUN_COUNT = 4
RUN_TIMEOUT = 120


def copy_application(output_directory):
    """Returns the directory of a copy of the application."""
    source_directory, application_directory = APPS_DIRECTORY / "payload", output_directory / "payload"
    if not (source_directory / "node_modules").exists():
        raise RuntimeError(f"{source_directory} has no node_modules; run npm ci there")
    shutil.copytree(source_directory, application_directory, ignore=shutil.ignore_patterns("node_modules"))
    (application_directory / "node_modules").symlink_to(source_directory / "node_modules")
    helper_source = (APPS_DIRECTORY / "concurrency.cjs").read_text()
    (output_directory / "concurrency.cjs").write_text(helper_source.replace("clientCount = 8", "clientCount = 1") if IS_CONTROL else helper_source)
    return application_directory


def run_application(cluster, application_directory, name, pause_duration):
    """Returns the SQLSTATE that has ended the application, or None."""
    cluster.create_database(name)
    with tempfile.TemporaryFile("w+") as errors:
        process = subprocess.Popen(["node", "writes.test.js"], cwd=application_directory, env={**os.environ, "DATABASE_URL": cluster.get_url(name)},
                                   stdout=subprocess.DEVNULL, stderr=errors)
        while pause_duration and process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            time.sleep(pause_duration)
            process.send_signal(signal.SIGCONT)
            time.sleep(pause_duration)
        if process.wait(RUN_TIMEOUT) == 0:
            return None
        errors.seek(0)
        output = errors.read()
    if match := re.search(r"code: '(40P01|40001)'", output):
        return match.group(1)
    raise RuntimeError(f"writes.test.js exited with {process.returncode}: {output[-1000:]}")


def check_payload(pause_duration=0):
    """The application is stopped for pause_duration seconds, half of the time."""
    with tempfile.TemporaryDirectory() as output_directory, Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(PARALLEL_RUN_COUNT) as pool:
        application_directory = copy_application(pathlib.Path(output_directory))
        for first_index in range(0, RUN_COUNT, PARALLEL_RUN_COUNT):
            names = [f"cms{index}" for index in range(first_index, first_index + PARALLEL_RUN_COUNT)]
            if sqlstates := list(filter(None, pool.map(lambda name: run_application(cluster, application_directory, name, pause_duration), names))):
                return f"Payload failed in {len(sqlstates)} of {first_index + PARALLEL_RUN_COUNT} runs, with {sqlstates}"
    return None
