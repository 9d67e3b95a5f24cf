"""Returns each packet of a TUN device to the kernel after a fixed delay, since many kernels lack netem.

Usage: python delay.py DEVICE DELAY_S. It prints a line once it is attached, and ends with its standard input.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

_TUNSETIFF = 0x400454CA
_IFF_TUN_NO_PI = 0x1001
_MAX_PACKET_BYTES = 2**16


def delay_packets(device_name: str, delay_s: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", device_name.encode(), _IFF_TUN_NO_PI))
    print("attached", flush=True)
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_s = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        readable, _, _ = select.select([device, sys.stdin.fileno()], [], [], timeout_s)
        if sys.stdin.fileno() in readable:
            return
        if readable:
            packets.append((time.monotonic() + delay_s, os.read(device, _MAX_PACKET_BYTES)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])


if __name__ == "__main__":
    delay_packets(sys.argv[1], float(sys.argv[2]))
