#!/usr/bin/env python3
"""Strangers begin 10,000 TLS handshakes and leave them. Each kept one of 512 places for half a second, so a new caller
waited behind all of them. It must be answered within a second, however many addresses they come from, and even if they
open each connection again as soon as it is closed."""

import contextlib
import multiprocessing
import resource
import select
import socket
import ssl
import sys
import time

sys.dont_write_bytecode = True
from cluster import Cluster, require, run, tally
from installed import isolate

STRANGERS, LONGEST_S, WATCH_S = 10_000, 1.0, 5


def first_flight():
    sent = ssl.MemoryBIO()
    session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="localhost")
    with contextlib.suppress(ssl.SSLWantReadError):
        session.do_handshake()
    return sent.read()


def stall(target, addresses, reopens, all_begun):
    hello, poll, held, begun = first_flight(), select.epoll(), {}, set()

    def dial(number):
        connection, source = socket.socket(), number % addresses
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        connection.bind((f"127.1.{source // 250}.{source % 250 + 1}", 0))
        connection.connect_ex(target)
        held[connection.fileno()] = connection, number
        poll.register(connection, select.EPOLLOUT)

    def attend(timeout):
        for descriptor, events in poll.poll(timeout):
            connection, number = held[descriptor]
            if events == select.EPOLLOUT:
                with contextlib.suppress(OSError):
                    connection.send(hello)
                poll.modify(connection, select.EPOLLRDHUP)
            else:
                held.pop(descriptor)[0].close()
                if reopens:
                    dial(number)
            begun.add(number)

    for number in range(STRANGERS):
        dial(number)
    while True:
        attend(0.1)
        if len(begun) == STRANGERS:
            all_begun.set()


def time_to_call(target, tls):
    """It is tried once, so a connection that is closed counts as never answered."""
    began = time.monotonic()
    with contextlib.suppress(OSError), socket.create_connection(target, timeout=10) as plain:
        with tls.wrap_socket(plain, server_hostname=target[0]) as secure:
            secure.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
            if b" 200 " in secure.recv(100):
                return time.monotonic() - began
    return float("inf")


def case(node, tls, addresses, reopens):
    all_begun, waits = multiprocessing.Event(), []
    strangers = multiprocessing.Process(target=stall, args=(node.address, addresses, reopens, all_begun), daemon=True)
    strangers.start()
    all_begun.wait(10)
    until = time.monotonic() + WATCH_S
    while time.monotonic() < until:
        waits.append(time_to_call(node.address, tls))
        time.sleep(0.05)
    require(strangers.is_alive(), "the strangers have failed")
    strangers.kill()
    strangers.join()
    name = f"from {addresses} addresses, {'opened again' if reopens else 'left closed'}"
    return name, max(waits) < LONGEST_S, f"the slowest of {len(waits)} callers took {max(waits):.2f} s"


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cases = []
    for reopens in (False, True):
        with Cluster(secure=True) as cluster:
            tls = ssl.create_default_context(cafile=cluster.dir / "keys/ca.crt")
            nodes = zip(cluster.replicas(None), (1, 250, STRANGERS))
            cases += [case(node, tls, addresses, reopens) for node, addresses in nodes]
    return tally("floods that delay a newcomer", cases)


isolate()
run(check, limit_s=180)
