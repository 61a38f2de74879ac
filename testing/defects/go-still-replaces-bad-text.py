#!/usr/bin/env python3
"""The Go client refuses a document whose text is not UTF-8, and sends a document no longer than it need be.

It looks for bad text only if the encoder wrote the escape of U+FFFD. With `GOEXPERIMENT=jsonv2` the encoder writes the
character itself, so a name in Latin-1 commits as another name. And under either encoder, a type with the usual
`MarshalJSON`, which calls `json.Marshal`, still has its markup grow sixfold, so 120 KB cannot be written back.

The controls are the same name with the default encoder, and the same document in a plain struct.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import built_clients
from cluster import Cluster, doc, require, run, tally

PROGRAM = r"""
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"ledgerline"
)

type plain struct{ Text string }
type order plain

func (o order) MarshalJSON() ([]byte, error) { return json.Marshal(plain(o)) }

func main() {
	client, _ := ledgerline.New(ledgerline.Config{})
	html, told := strings.Repeat("<td>1</td>", 12_000), map[string]string{}
	for key, body := range map[string]any{"name": plain{"Jos\xe9"}, "plain": plain{html}, "own": order{html}} {
		_, err := client.Commit(context.Background(), ledgerline.Documents("orders").Put("p", key, body))
		told[key] = fmt.Sprint(err)
	}
	json.NewEncoder(os.Stdout).Encode(told)
}
"""


def told_with(cluster, experiment):
    os.environ["GOEXPERIMENT"] = experiment
    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.go(Path(folder), PROGRAM)
        return json.loads(subprocess.run(command, env=built_clients.settings(cluster), stdout=subprocess.PIPE).stdout)


def check():
    with Cluster() as cluster:
        usual = told_with(cluster, "nojsonv2")
        require("UTF-8" in usual["name"] and usual["plain"] == "<nil>", f"a control failed: {usual}")
        newer = told_with(cluster, "jsonv2")
        stored = cluster.must_read(doc("get", "p", key="name"))["body"]
    return tally("documents that went wrong", [
        ("a name in Latin-1, with jsonv2", newer["name"] != "<nil>", f"error {newer['name']}, stored {ascii(stored)}"),
        ("120 KB of HTML, with a MarshalJSON", usual["own"] == "<nil>", f"error {usual['own']}"),
    ])


run(check, limit_s=178)
