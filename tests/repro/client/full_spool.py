"""Extends the spool of a killed app to its limit, as four hours offline would."""

import struct
import zlib

import client_app

MAX_SPOOL_BYTES = 128 << 20
FRAMES_PER_FILE = 270
PAYLOAD = b"\xf8" + bytes(159)


def measure_spool_bytes(spool_directory):
    return sum(path.lstat().st_size for path in spool_directory.glob("*/*"))


def create_full_spool(cluster, spool_directory, byte_count):
    client_app.fill_spool(cluster, spool_directory, 2, is_killed=True)
    log_path = max(spool_directory.glob("*/*"), key=lambda path: path.lstat().st_size)
    log_id, frame_index = int(log_path.name[:16], 16), 1000
    record_bytes = 21 + len(PAYLOAD)
    end_index = frame_index + (byte_count - measure_spool_bytes(spool_directory)) // record_bytes
    for first_index in range(frame_index, end_index, FRAMES_PER_FILE):
        with open(log_path.with_name(f"{log_id:016x}-{first_index:08x}"), "wb") as file:
            for index in range(first_index, min(first_index + FRAMES_PER_FILE, end_index)):
                record = struct.pack("<BIII", 1, 8 + len(PAYLOAD), 100, index) + PAYLOAD
                checksum = zlib.crc32(struct.pack("<Q", log_id) + record)
                file.write(b"CKS1" + struct.pack("<I", checksum) + record)
