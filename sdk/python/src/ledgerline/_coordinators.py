"""Where the coordinators are: those that were given, and those that the cluster has told of."""

import copy
import os
from collections.abc import Sequence
from typing import Any

import httpx

from ._json import Json
from ._sends import Send
from ._tls import authorities_in, trusting

LAYOUT_HEADER = "ledgerline-layout"
COORDINATORS_PATH = "/v1/coordinators"


def ask_for_coordinators(url: str, wait: float) -> Send:
    def accepts(status: int, body: Json) -> bool:
        return status == 200 and isinstance(body, dict) and "addresses" in body

    return Send("GET", url, COORDINATORS_PATH, None, wait, accepts, "again")


class Coordinators:
    def __init__(
        self,
        urls: str | Sequence[str] | None,
        token: str | None,
        ca_file: str | os.PathLike[str] | None,
    ) -> None:
        if urls is None:
            urls = os.environ.get("LEDGERLINE_URLS") or os.environ.get("LEDGERLINE_URL")
        if not urls:
            raise ValueError(
                "pass the coordinators' URLs, or set LEDGERLINE_URLS. "
                "After `ledgerline dev --dir DIR`, `source DIR/env` does that"
            )
        token = (token or os.environ.get("LEDGERLINE_TOKEN", "")).strip()
        ca_file = ca_file or os.environ.get("LEDGERLINE_CA")
        # Credentials never travel in the clear just because a scheme was left out.
        scheme = "https://" if token or ca_file else "http://"
        given = [url.strip() for url in (urls.split(",") if isinstance(urls, str) else urls)]
        self.given = [(url if "://" in url else scheme + url).rstrip("/") for url in given]
        if token and not all(url.lower().startswith("https://") for url in self.given):
            raise ValueError("a token is never sent in the clear, so every URL must be https://")
        self._authorities = authorities_in(ca_file) if ca_file else None
        bearer = {"Authorization": f"Bearer {token}"} if token else {}
        self._options: dict[str, Any] = {
            "headers": {"Content-Type": "application/json"} | bearer,
            "limits": httpx.Limits(max_connections=1),
            "verify": trusting(self._authorities),
            "trust_env": False,
        }
        self._know_only_the_given()

    def _know_only_the_given(self) -> None:
        # Calls go to these. Those on standby are only asked whether a given one has been removed.
        self.urls = self.given
        self.standby: list[str] = []
        self._answered: set[str] = set()
        # The given ones that the cluster has ever listed, and those that it has since dropped.
        self._listed: set[str] = set()
        self._removed: set[str] = set()
        # The last that this client has asked about.
        self.layout: str | None = None
        self.cluster = self._version = ""
        self._learnt_options = self._options

    def bound_to(self, cluster: str, app: str) -> "Coordinators":
        """The same, whose calls only that cluster takes, and only as that application's."""
        headers = self._options["headers"] | {"Expected-Cluster": cluster}
        if not all("!" <= it <= "~" for it in app) or ("Authorization" in headers and not app):
            raise ValueError("give the token's application as `app`, or set LEDGERLINE_APP")
        bound = copy.copy(self)
        headers |= {"Ledgerline-App": app} if app else {}
        bound._options = self._options | {"headers": headers}
        bound._know_only_the_given()
        return bound

    def learn_from(self, parent: "Coordinators") -> None:
        """For a bound copy, which may lie unused while every coordinator is replaced."""
        headers = self._options["headers"]
        if parent.cluster == headers["Expected-Cluster"] and parent._version > self._version:
            self._learnt_options = parent._learnt_options | {"headers": headers}
            self._answered = self._answered | parent._answered
            self._listed, self._removed = parent._listed, parent._removed
            self.urls, self.standby = parent.urls, parent.standby
            self.cluster, self._version = parent.cluster, parent._version

    def http_options(self, url: str) -> dict[str, Any]:
        return self._options if url in self.given else self._learnt_options

    def proven(self) -> list[str]:
        """Those that were given or have answered. A firewall may hide any of the others."""
        return [
            it
            for it in self.urls
            if (it in self._answered or it in self.given) and it not in self._removed
        ]

    def order(self) -> list[str]:
        """The round that calls go. All the proven ones come before each one that is not."""
        proven = self.proven()
        others = [it for it in self.urls if it not in proven]
        others.sort(key=lambda it: it in self._removed)
        return [it for other in others for it in (*proven, other)] or proven

    def note_answer(self, url: str) -> int:
        """Returns its place in the order."""
        self._answered.add(url)
        order = self.order()
        return order.index(url) if url in order else 0

    def learn(self, teller: str, told: Json) -> None:
        """One that is not called at its own address is behind a proxy, which is never bypassed.

        The learnt ones stand by while the cluster lists every given address. One of those that is
        down may be passing to a restored cluster, and a sale in the old one would then be lost.
        """
        scheme = teller.split("://")[0]
        listed = [f"{scheme}://{address}" for address in told["addresses"]]
        is_direct = teller in listed or teller not in self.given
        if told["cluster"] == self.cluster:
            is_news = is_direct and told["version"] >= self._version
        else:
            # From a learnt address, this is a late answer of the cluster that has been left.
            is_news = teller in self.given
        if is_news and teller in self.urls + self.standby:
            options = self._options.copy()
            options["headers"] = options["headers"] | {"Expected-Cluster": told["cluster"]}
            if is_direct and told["authorities"]:
                options["verify"] = trusting(self._authorities, told["authorities"])
            earlier = self._listed if told["cluster"] == self.cluster else set()
            self._listed = earlier | set(self.given).intersection(listed)
            self._removed = earlier.difference(listed)
            self.cluster, self._version = told["cluster"], told["version"]
            self._learnt_options = options
            learnt = [it for it in listed if is_direct and it not in self.given]
            if set(self.given).issubset(listed):
                self.urls, self.standby = self.given, learnt
            else:
                self.urls, self.standby = self.given + learnt, []
