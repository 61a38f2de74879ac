"""The application whose data is saved. Each of its sales uses every operation."""

import hashlib
import itertools
import json
import uuid

from .cluster import Cluster, Json

SECTIONS = 8
PRICE = 4500
# Partitions that have timers. They are enough to lie in every shard.
CARTS = [f"cart/{number}" for number in range(16)]
PERMISSIONS = [
    f"{verb}:{store}" for verb in ("read", "write") for store in ("seats", "payments", "orders")
] + ["overdraft:payments"]
# A longer value is remembered by its hash.
LONGEST_VALUE = 1000


def kv(verb: str, partition: str, key: str, when: object = None, **fields: object) -> Json:
    op = {"op": f"kv.{verb}", "store": "seats", "partition": partition, "key": key, **fields}
    return op | ({"if": when} if when else {})


def doc(verb: str, partition: str, key: str, when: object = None, **fields: object) -> Json:
    return kv(verb, partition, key, when, **fields) | {"op": f"doc.{verb}", "store": "orders"}


def timer(verb: str, partition: str, key: str, **fields: object) -> Json:
    return kv(verb, partition, key, None, **fields) | {"op": f"timer.{verb}"}


def ledger(verb: str, **fields: object) -> Json:
    return {"op": f"ledger.{verb}", "store": "payments", **fields}


def transfer(payer: str, payee: str, amount: int, **fields: object) -> Json:
    return ledger("transfer", to=payee, amount=amount, **fields) | {"from": payer}


def sale(number: int) -> list[Json]:
    section, seat, buyer = f"gala/{number % SECTIONS}", f"seat-{number}", f"buyer-{number}"
    order = {"seat": seat, "note": 'Zoë\n"🎫"', "draft": True, "sums": [1.0, 10**20, -0.5, None]}
    return [
        kv("check", "gala", "state", {"equals": "on sale"}),
        kv("put", section, seat, "absent", value=buyer),
        kv("put", section, f"hold-{number}", value=""),
        kv("delete", section, f"hold-{number}", "present"),
        kv("add", "gala", "sold", delta=1, min=0, max=10**9),
        ledger("open", account=buyer),
        transfer("bank", buyer, PRICE + number),
        transfer(buyer, "gala", PRICE, memo=f"für {seat}"),
        doc("check", "gala", "terms", {"equals": {"refunds": False}}),
        doc("put", section, seat, "absent", body=order),
        doc("patch", section, seat, body={"draft": None, "paid": {"amount": PRICE}}),
        doc("put", section, f"cart-{number}", body=[]),
        doc("delete", section, f"cart-{number}"),
    ]


def reads_of(ops: list[Json]) -> list[Json]:
    """The reads that show all that these operations can have touched, by scan and by key."""
    reads = []
    for op in ops:
        kind = op["op"].split(".")[0]
        if kind == "ledger":
            accounts = [op[field] for field in ("account", "from", "to") if field in op]
            reads += [
                ledger(it, account=name) for name in accounts for it in ("balance", "entries")
            ]
        elif kind != "timer":
            place = {"store": op["store"], "partition": op["partition"]}
            reads += [{"op": f"{kind}.scan", **place}]
            if "key" in op:
                reads += [{"op": f"{kind}.get", **place, "key": op["key"]}]
    return list({json.dumps(read): read for read in reads}.values())


class Shop:
    def __init__(self, cluster: Cluster, token: str | None, first_sale: int = 0) -> None:
        self.cluster, self.token = cluster, token
        self.sales = itertools.count(first_sale)
        self.requests: list[Json] = []
        # By id, for the requests that were answered.
        self.outcomes: dict[str, Json] = {}

    def new_request(self, ops: list[Json], **fields: object) -> Json:
        date, version_and_variant = int(self.cluster.now_s() * 1000) << 80, 7 << 76 | 2 << 62
        new_id = uuid.UUID(int=date | version_and_variant | uuid.uuid4().int % 2**62)
        request = {"id": str(new_id), "ops": ops, "timeout_ms": 30_000, **fields}
        self.requests.append(request)
        return request

    def ask(self, method: str, path: str, body: Json | None = None) -> Json:
        response = self.cluster.insist(method, path, body, self.token)
        assert response.status_code in (200, 409), f"{path}: {response.text}"
        return dict(response.json())

    def send(self, request: Json) -> Json:
        outcome = self.outcomes[request["id"]] = self.ask("POST", "/v1/transactions", request)
        # A lookup has no request from which to name an abort's place.
        outcome.pop("at", None)
        return outcome

    def decide(self, ops: list[Json], **fields: object) -> Json:
        """Tries under new ids until the outcome is one that speaks of the data."""

        def attempt() -> Json | None:
            outcome = self.send(self.new_request(ops, **fields))
            return None if outcome.get("reason") in ("busy", "unavailable") else outcome

        return self.cluster.wait_for("a verdict", attempt)

    def commit(self, ops: list[Json], **fields: object) -> str:
        outcome = self.decide(ops, **fields)
        assert outcome["outcome"] == "committed", outcome
        return str(outcome["timestamp"])

    def sell(self, count: int) -> None:
        for number in itertools.islice(self.sales, count):
            self.commit(sale(number))

    def read(self, reads: list[Json]) -> list[list[Json]]:
        """The rows of each read, from all of its pages."""
        found = []
        for read, page in zip(reads, self.first_pages(reads), strict=True):
            rows = page.get("items", [page])
            while page.get("next"):
                (page,) = self.first_pages([read | {"after": page["next"], "limit": 10_000}])
                rows += page["items"]
            found.append([{name: abridge(it) for name, it in row.items()} for row in rows])
        return found

    def first_pages(self, reads: list[Json]) -> list[Json]:
        """In as few requests as the limits allow."""
        response = self.cluster.insist("POST", "/v1/reads", {"reads": reads}, self.token)
        if response.status_code == 413 and (half := len(reads) // 2):
            return self.first_pages(reads[:half]) + self.first_pages(reads[half:])
        assert response.is_success, response.text
        return list(response.json()["results"])

    def audit(self) -> int:
        """Returns the number of sales, which must be the same by every store's account."""
        sections = [f"gala/{number}" for number in range(SECTIONS)]
        seats, orders = (
            sum(
                map(
                    len, self.read([{"op": op, "store": store, "partition": it} for it in sections])
                )
            )
            for op, store in [("kv.scan", "seats"), ("doc.scan", "orders")]
        )
        takings = [ledger(verb, account="gala") for verb in ("balance", "entries")]
        (sold,), (total,), payments = self.read([kv("get", "gala", "sold"), *takings])
        counts = [seats, orders, sold["value"], len(payments), total["balance"] / PRICE]
        assert len(set(counts)) == 1, f"the stores disagree on the number of sales: {counts}"
        return seats


def abridge(value: object) -> object:
    text = json.dumps(value)
    return value if len(text) <= LONGEST_VALUE else hashlib.sha256(text.encode()).hexdigest()
