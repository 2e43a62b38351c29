"""Offsets the clocks of running node processes, in each one's private copy of the x86-64 vDSO. The binary and the machine's clock are unchanged."""
import os
import signal
import struct
import time

from cluster import is_running

COLLECTION_PERIOD_SECONDS = 3700
STUB_SIZE, SHT_DYNSYM = 64, 11


def find_symbol_offset(image, name):
    section_offset, = struct.unpack_from("<Q", image, 0x28)
    sections = [struct.unpack_from("<IIQQQQIIQQ", image, section_offset + 64 * index) for index in range(struct.unpack_from("<H", image, 0x3c)[0])]
    symbols = next(section for section in sections if section[1] == SHT_DYNSYM)
    for offset in range(symbols[4], symbols[4] + symbols[5], 24):
        name_offset, _, _, _, value, _ = struct.unpack_from("<IBBHQQ", image, offset)
        if image[sections[symbols[6]][4] + name_offset:].startswith(name + b"\0"):
            return value


def patch_vdso(pid, offset_seconds, is_realtime_only):
    """Adds offset_seconds to CLOCK_REALTIME of the stopped process pid, or to each of its clocks."""
    with open(f"/proc/{pid}/maps") as maps:
        start, end = (int(part, 16) for part in next(line for line in maps if "[vdso]" in line).split()[0].split("-"))
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        image = os.pread(memory.fileno(), end - start, start)
        entry, stub = start + find_symbol_offset(image, b"__vdso_clock_gettime"), end - STUB_SIZE
        # mov eax, SYS_clock_gettime; syscall; if is_realtime_only: test edi, edi; jnz +7; then add qword [rsi], offset_seconds; ret
        clock_test = "85ff 7507" if is_realtime_only else ""
        os.pwrite(memory.fileno(), bytes.fromhex(f"b8e4000000 0f05 {clock_test} 488106") + struct.pack("<i", offset_seconds) + b"\xc3", stub)
        if image[entry - start:entry - start + 5] != (jump := b"\xe9" + struct.pack("<i", stub - entry - 5)):
            os.pwrite(memory.fileno(), jump, entry)


def set_clock_offset(pids, offset_seconds, is_realtime_only=True):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.1)
    for pid in pids:
        patch_vdso(pid, offset_seconds, is_realtime_only)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def advance_all_clocks(cluster, offset_seconds):
    """Also offsets each node's monotonic clock, which fires its timers. offset_seconds must not decrease between calls."""
    set_clock_offset([node["pid"] for node in cluster.get_nodes()], offset_seconds, is_realtime_only=False)


def advance_running_clocks(cluster, elapsed_hours):
    """Is advance_all_clocks for the nodes that run, followed by a pause for their timers' work."""
    set_clock_offset([node["pid"] for node in cluster.get_nodes() if is_running(node["pid"])], int(elapsed_hours * 3600), is_realtime_only=False)
    time.sleep(6)


def skip_hours(cluster, elapsed_hours, hour_count):
    """Advances the nodes' clocks by hour_count hours, with one collection in each. Returns the new elapsed_hours."""
    for hours in range(elapsed_hours + 1, elapsed_hours + hour_count + 1):
        advance_all_clocks(cluster, hours * COLLECTION_PERIOD_SECONDS)
        time.sleep(5)
    return elapsed_hours + hour_count
