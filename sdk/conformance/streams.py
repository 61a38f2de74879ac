"""A relay of the batched stream in front of each coordinator. It records what a client sends, names
a window of its own, and can hold commits back or turn them away."""

import queue
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import grpc

from harness import ROOT

sys.path.append(str(ROOT / "proto/ledgerline/v1"))
pb, services = grpc.protos_and_services("ledgerline.proto")


class StreamRelay:
    def __init__(self, url: str, key_and_chain: tuple[bytes, bytes] | None = None) -> None:
        self.window = 1000
        # If set, this is what the client is told of the decision groups' leaders.
        self.places: list[int] | None = None
        self.open_groups = 0
        # It knows no leader of the catalog, and answers no read.
        self.is_cut_off = False
        # It tells no date.
        self.is_undated = False
        # Each commit is answered with an abort of this reason, and is not passed on.
        self.abort: int | None = None
        # So many of the next commits are answered with OVERLOADED.
        self.to_turn_away = 0
        # The ids of the commits in each message that had any, and how many probes were answered.
        self.batches: list[list[bytes]] = []
        self.probes = 0
        # When each of those passed.
        self.commit_times: list[float] = []
        self.probe_times: list[float] = []
        # The requests that set or release a pin.
        self.pins: list[Any] = []
        self._held: list[tuple[queue.Queue[Any], Any]] | None = None
        self._lock = threading.Lock()
        self._channel = grpc.insecure_channel(url.split("//")[1], [("grpc.enable_http_proxy", 0)])
        methods = {
            "Stream": grpc.stream_stream_rpc_method_handler(
                self._relay, pb.Calls.FromString, pb.Replies.SerializeToString
            )
        }
        service = grpc.method_handlers_generic_handler("ledgerline.v1.Ledgerline", methods)
        self._server = grpc.server(
            ThreadPoolExecutor(8), [service], options=[("grpc.so_reuseport", 0)]
        )
        if key_and_chain:
            tls = grpc.ssl_server_credentials([key_and_chain])
            self.url = f"https://localhost:{self._server.add_secure_port('localhost:0', tls)}"
        else:
            self.url = f"http://127.0.0.1:{self._server.add_insecure_port('127.0.0.1:0')}"
        self._server.start()

    def commits(self) -> list[bytes]:
        return [id for batch in self.batches for id in batch]

    def hold_commits(self) -> None:
        self._held = []

    def release_commits(self) -> None:
        with self._lock:
            held, self._held = self._held or [], None
        for onward, call in held:
            onward.put(pb.Calls(calls=[call]))

    def close(self) -> None:
        self._server.stop(None).wait()
        self._channel.close()

    def _relay(self, messages: Iterator[Any], _context: object) -> Iterator[Any]:
        onward: queue.Queue[Any] = queue.Queue()
        back: queue.Queue[Any] = queue.Queue()

        def take_calls() -> None:
            with suppress(grpc.RpcError):
                for message in messages:
                    with self._lock:
                        self._take(message.calls, onward, back)
            onward.put(None)

        def take_replies() -> None:
            with suppress(grpc.RpcError):
                for message in services.LedgerlineStub(self._channel).Stream(
                    iter(onward.get, None)
                ):
                    back.put(message)
            back.put(None)

        for work in (take_calls, take_replies):
            threading.Thread(target=work, daemon=True).start()
        for message in iter(back.get, None):
            message.window = self.window
            for leaders in (it.leaders for it in message.replies if it.HasField("leaders")):
                if self.places is not None:
                    leaders.decision_groups[:] = self.places
                    leaders.open_groups = self.open_groups
                if self.is_cut_off:
                    leaders.nodes[0] = -1
                if self.is_undated:
                    leaders.latest_ms = 0
                self.probes += 1
                self.probe_times.append(time.monotonic())
            yield message

    def _take(self, calls: list[Any], onward: queue.Queue[Any], back: queue.Queue[Any]) -> None:
        if ids := [call.commit.id for call in calls if call.HasField("commit")]:
            self.batches.append(ids)
            self.commit_times.append(time.monotonic())
        self.pins += [call.read for call in calls if call.read.HasField("pin")]
        passed = []
        for call in calls:
            if call.HasField("commit") and self.to_turn_away:
                self.to_turn_away -= 1
                refusal = pb.Reply(tag=call.tag, unavailable=pb.UNAVAILABLE_OVERLOADED)
                back.put(pb.Replies(replies=[refusal]))
            elif call.HasField("commit") and self.abort is not None:
                outcome = pb.Outcome(id=call.commit.id, aborted=pb.Aborted(reason=self.abort))
                back.put(pb.Replies(replies=[pb.Reply(tag=call.tag, outcome=outcome)]))
            elif call.HasField("commit") and self._held is not None:
                self._held.append((onward, call))
            elif not (call.HasField("read") and self.is_cut_off):
                passed.append(call)
        onward.put(pb.Calls(calls=passed))
