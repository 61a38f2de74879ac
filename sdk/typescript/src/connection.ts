/**
 * One connection, which can be watched and ended at any stage. grpc-js offers neither: its `close`
 * leaves a socket that is still connecting or shaking hands, and that keeps the process alive.
 */

import type { Socket, TcpNetConnectOpts } from "node:net";
import { type ChannelOptions, Client, experimental } from "@grpc/grpc-js";
import type { Endpoint } from "./endpoint.js";

const CHANNEL_OPTIONS = {
  "grpc.use_local_subchannel_pool": 1,
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.enable_channelz": 0,
  "grpc.max_receive_message_length": -1,
  "grpc-node.flow_control_window": 4 << 20,
};
/** Fewer bytes than this may be only the connection's own upkeep. */
const LEAST_INFLOW = 4 << 10;
const [SCHEME, SOCKET_OPTIONS] = ["ledgerline", "ledgerline.socket_options"];

/** grpc-js passes an address to `net.connect`, which looks the host up and heeds a signal. */
class SocketResolver implements experimental.Resolver {
  #hasAnswered = false;

  constructor(
    _target: experimental.GrpcUri,
    private readonly listener: experimental.ResolverListener,
    private readonly options: ChannelOptions,
  ) {}

  static getDefaultAuthority(target: experimental.GrpcUri): string {
    return target.path;
  }

  updateResolution(): void {
    if (this.#hasAnswered) return;
    this.#hasAnswered = true;
    const value = [{ addresses: [this.options[SOCKET_OPTIONS]] }];
    process.nextTick(() => this.listener({ ok: true, value }, {}, null, ""));
  }

  destroy(): void {}
}

experimental.registerResolver(SCHEME, SocketResolver);

/**
 * grpc-js may dial once more after `close`, and Node.js revives a socket whose signal was aborted
 * from the start. So such a socket gets a signal that aborts just after it is made.
 */
function socketOptions({ host, port }: Endpoint, life: AbortSignal): TcpNetConnectOpts {
  return {
    host,
    port,
    get signal(): AbortSignal {
      if (!life.aborted) return life;
      const late = new AbortController();
      process.nextTick(() => late.abort());
      return late.signal;
    },
  };
}

export class Connection {
  readonly client: Client;
  readonly #life = new AbortController();
  #socket: Socket | undefined;
  #bytesNoted = 0;

  constructor(endpoint: Endpoint) {
    const credentials = endpoint.credentials();
    const makeConnector = credentials._createSecureConnector.bind(credentials);
    credentials._createSecureConnector = (...given) => {
      const connector = makeConnector(...given);
      const connect = connector.connect.bind(connector);
      connector.connect = (socket) => {
        this.#socket = socket.on("error", () => {});
        return connect(socket);
      };
      return connector;
    };
    this.client = new Client(`${SCHEME}:${endpoint.address}`, credentials, {
      ...CHANNEL_OPTIONS,
      "grpc.ssl_target_name_override": endpoint.serverName,
      [SOCKET_OPTIONS]: socketOptions(endpoint, this.#life.signal),
    });
  }

  /**
   * Whether a part of a message has come since it last said so, or since `resetInflow`. That tells
   * a long message on a slow link from silence.
   */
  takeInflow(): boolean {
    if ((this.#socket?.bytesRead ?? 0) - this.#bytesNoted < LEAST_INFLOW) return false;
    this.resetInflow();
    return true;
  }

  resetInflow(): void {
    this.#bytesNoted = this.#socket?.bytesRead ?? 0;
  }

  close(): void {
    this.client.close();
    this.#life.abort();
  }
}
