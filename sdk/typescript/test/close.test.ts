import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";

test("a closed client does not connect to a coordinator that has come back", async () => {
  const sockets: Socket[] = [];
  const server = createServer((socket) => sockets.push(socket));
  // No outgoing connection takes a port of this address meanwhile.
  const host = "127.0.0.74";
  await once(server.listen(0, host), "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");

  const client = new Client({ urls: `http://${host}:${port}` });
  await sleep(500);
  client.close();
  await once(server.listen(port, host), "listening");
  // grpc-js dials again about a second after a refusal.
  await sleep(2_000);

  server.close();
  for (const socket of sockets) socket.destroy();
  assert.equal(sockets.length, 0);
});
