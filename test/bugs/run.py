#!/usr/bin/python3
"""Runs the reproductions in this directory against bin/baltradb, or the binary in BALTRADB.

Each case gets its own network, PID and mount namespaces, so cases share no port and leave no process. That needs root.
The exit status is 0 only if the selected cases of expected-failures show their bugs, and all others pass.
"""
import argparse
import collections
import concurrent.futures
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parent
LOG_TAIL_LINE_COUNT = 30
RELEASED_BINARIES = {
    variable: os.path.abspath(os.environ.get(variable, f"bin/baltradb-{commit}"))
    for variable, commit in (
        ("BALTRADB_PREVIOUS", "540daa6"), ("BALTRADB_RELEASED", "b8828e1"), ("BALTRADB_FORMAT_3", "808e25a9"), ("BALTRADB_VERSION_5", "063643c6"),
        ("BALTRADB_VERSION_6", "83917fea"))}


def read_case_names(file_name: str, marker: str = "") -> set[str]:
    """Returns the first word of each line that contains marker and is not a comment."""
    return {words[0] for line in (ROOT / file_name).read_text().splitlines() if (words := line.split()) and words[0] != "#" and marker in line}


SLOW_CASES = read_case_names("slow-cases")
EXPECTED_FAILURES = read_case_names("expected-failures")
DETERMINISTIC_FAILURES = EXPECTED_FAILURES - read_case_names("expected-failures", "(intermittent")


def get_name(path: pathlib.Path) -> str:
    return f"{path.parent.name}/{path.stem}"


def list_cases() -> list[pathlib.Path]:
    scripts = [path for path in ROOT.glob("*/*.py") if any(line.lstrip().startswith("run_case(") for line in path.read_text().splitlines())]
    return sorted(scripts + list(ROOT.glob("*/*.sql")))


def run_script(path: pathlib.Path, log_path: pathlib.Path, is_control: bool) -> int | None:
    """Returns the script's exit status, or None after a timeout."""
    tools_directory = os.environ.get("BALTRADB_TOOLS_DIRECTORY", "/opt/baltradb-tools")
    script = [ROOT / "sql_case.py", path] if path.suffix == ".sql" else [path]
    command = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "sh",
               "/usr/bin/python3", *map(str, script)]
    temporary_directory = tempfile.mkdtemp(prefix="baltradb-bug-")
    os.chmod(temporary_directory, 0o755)
    environment = {
        **os.environ, "BALTRADB": os.path.abspath(os.environ.get("BALTRADB", "bin/baltradb")), "PYTHONPATH": str(ROOT),
        "PATH": f"{tools_directory}/bin:{tools_directory}-minio/bin:{os.environ['PATH']}", "TMPDIR": temporary_directory,
        **RELEASED_BINARIES,
        "NODE_PATH": os.environ.get("NODE_PATH", str(ROOT.parent / "clients/node/node_modules")),
        "CONTROL": "1" if is_control else "0", "AWS_EC2_METADATA_DISABLED": "true", "PYTHONDONTWRITEBYTECODE": "1"}
    try:
        with log_path.open("w") as log:
            return subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=False,
                                  timeout=2400 if get_name(path) in SLOW_CASES else 600).returncode
    except subprocess.TimeoutExpired:
        return None
    finally:
        shutil.rmtree(temporary_directory, ignore_errors=True)


def run_case(path: pathlib.Path, arguments: argparse.Namespace) -> str:
    """Prints and returns the outcome: ok, xfail (an expected failure), XPASS (a deterministic one that passed), BUG, error or timeout."""
    name = get_name(path)
    log_path = arguments.log_directory / (name.replace("/", ".") + ".log")
    start_time = time.monotonic()
    status = run_script(path, log_path, arguments.control)
    lines = log_path.read_text(errors="replace").splitlines()
    verdict = next((line for line in reversed(lines) if line.startswith("BUG")), "")
    if status == 0:
        outcome = "XPASS" if name in DETERMINISTIC_FAILURES and not arguments.control else "ok"
    elif status == 1 and verdict:
        outcome = "xfail" if name in EXPECTED_FAILURES and not arguments.control else "BUG"
    else:
        outcome = "timeout" if status is None else "error"
    report = [f"{outcome:7} {name} ({time.monotonic() - start_time:.0f} s) {verdict.removeprefix('BUG: ')[:200]}"]
    if outcome in ("error", "timeout"):
        report += lines[-LOG_TAIL_LINE_COUNT:]
    print("\n        ".join(report), flush=True)
    return outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="AREA[/CASE]", help="default: all cases")
    parser.add_argument("--control", action="store_true", help="leave out each script's trigger; skips the SQL files")
    parser.add_argument("--slow", action="store_true", help="include the cases of slow-cases")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--log-directory", type=pathlib.Path)
    arguments = parser.parse_args()
    arguments.log_directory = arguments.log_directory or pathlib.Path(tempfile.mkdtemp(prefix="baltradb-bug-logs-"))
    arguments.log_directory.mkdir(parents=True, exist_ok=True)
    cases = list_cases()
    known_names = {name for path in cases for name in (get_name(path), path.parent.name)}
    if unknown_names := (set(arguments.names) | SLOW_CASES | EXPECTED_FAILURES) - known_names:
        parser.error(f"unknown cases: {sorted(unknown_names)}")
    cases = [
        path for path in cases
        if (get_name(path) in arguments.names
            or (not arguments.names or path.parent.name in arguments.names) and (arguments.slow or get_name(path) not in SLOW_CASES))
        and not (arguments.control and path.suffix == ".sql")]
    for variable, binary in RELEASED_BINARIES.items():
        for path in [path for path in cases if variable in path.read_text() and not os.path.exists(binary)]:
            print(f"skipped {get_name(path)}: {binary} does not exist")
            cases.remove(path)
    cases.sort(key=lambda path: get_name(path) not in SLOW_CASES)
    print("logs:", arguments.log_directory, flush=True)
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        counts = collections.Counter(pool.map(lambda path: run_case(path, arguments), cases))
    print(f"of {len(cases)} cases, {counts['ok']} pass, {counts['xfail']} fail as expected, {counts['BUG']} fail, "
          f"{counts['XPASS']} pass unexpectedly, and {counts['error'] + counts['timeout']} gave no verdict")
    return 0 if cases and counts["ok"] + counts["xfail"] == len(cases) else 1


sys.exit(main())
