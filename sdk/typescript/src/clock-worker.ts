/** A thread that asks the cluster for the date, while the one that started it waits. */

import { workerData } from "node:worker_threads";
import { type ClockQuestion, DATE_PATIENCE_MS, NO_ANSWER } from "./clock.js";
import { Dispatcher } from "./dispatcher.js";
import { endpointsOf } from "./endpoint.js";
import { Requests } from "./requests.js";

const { options, answer } = workerData as ClockQuestion;
let leadMs = NO_ANSWER;
try {
  const dispatcher = new Dispatcher(endpointsOf(options));
  await new Requests(dispatcher, DATE_PATIENCE_MS, undefined).checkClock();
  leadMs = dispatcher.clock.leadMs;
  dispatcher.close();
} finally {
  Atomics.store(answer, 0, leadMs);
  Atomics.notify(answer, 0);
}
