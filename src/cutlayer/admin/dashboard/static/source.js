// The page's requests, their latest replies, and the age of those.

const REFRESH_MILLISECONDS = 2000;
const DATA_TIMEOUT_MILLISECONDS = 10_000;
const HISTORY_REFRESH_MILLISECONDS = 30_000;
const HISTORY_METRICS = ["accuracy", "mean_auroc", "loss", "cache_accuracy", "cache_sensitivity", "cache_specificity"];
const NETWORK = Symbol("network");

const countScoredClients = (data) => data?.overview?.quality?.client_count ?? 0;

async function requestJson(url, timeout, body) {
  const response = await fetch(url, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: { Authorization: `Bearer ${location.hash.slice(1)}` },
    signal: AbortSignal.timeout(timeout),
  }).catch(() => Promise.reject(new Error("cutlayer dashboard does not answer")));
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export class Source {
  query = { search: "", sort: "name", descending: false, page: 0 };
  data = null;
  error = null;
  #requestedAt = 0;
  #requestCount = 0;
  #timer = null;
  #histories = new Map();
  #isLoadingHistory = false;

  constructor(onChange) {
    this.onChange = onChange;
  }

  // The dashboard's clock. It counts from the request, so a reply that was delayed is old at once.
  get time() {
    return this.data.time + Math.abs(Date.now() - this.#requestedAt) / 1000;
  }

  // The servers' clock, by which steps, scores and releases are dated.
  get clusterTime() {
    const { overview } = this.data;
    return overview ? this.time + overview.cluster_time - overview.time : this.time;
  }

  isRecent(time) {
    return Math.abs(this.time - time) <= this.data.max_age_seconds;
  }

  // Returns the network's series without `client`, and undefined if they are unknown.
  getHistory(client = NETWORK) {
    const entry = this.#histories.get(client);
    return entry && Date.now() - entry.requestedAt < 3 * HISTORY_REFRESH_MILLISECONDS ? entry.series : undefined;
  }

  async refresh(queryChanges = {}) {
    Object.assign(this.query, queryChanges);
    clearTimeout(this.#timer);
    const [requestNumber, requestedAt] = [++this.#requestCount, Date.now()];
    const url = `data?${new URLSearchParams(this.query)}`;
    const result = await requestJson(url, DATA_TIMEOUT_MILLISECONDS).catch((error) => error);
    if (requestNumber !== this.#requestCount) return;
    this.#timer = setTimeout(() => this.refresh(), REFRESH_MILLISECONDS);
    this.error = result instanceof Error ? result.message : null;
    if (this.error === null) {
      // The network's past means are of the clinics that were active when they were read.
      const hasResumed = result.overview?.suspended_client_count < this.data?.overview?.suspended_client_count;
      if (hasResumed || countScoredClients(result) < countScoredClients(this.data)) this.#histories = new Map();
      [this.data, this.#requestedAt] = [result, requestedAt];
    }
    this.onChange();
    if (this.error === null && this.data.can_commit && !document.hidden) await this.#refreshHistory();
  }

  async #refreshHistory() {
    const [requestedAt, histories] = [Date.now(), this.#histories];
    const isDue = (key) => Math.abs(requestedAt - (this.#histories.get(key)?.requestedAt ?? 0)) > HISTORY_REFRESH_MILLISECONDS;
    const rows = [...this.data.clients.rows, ...this.data.overview.forgotten.rows];
    const clients = [...new Set(rows.map((row) => row.name))].filter(isDue);
    const includesNetwork = isDue(NETWORK);
    if (this.#isLoadingHistory || !(clients.length || includesNetwork)) return;
    this.#isLoadingHistory = true;
    const body = { clients, metrics: HISTORY_METRICS, includes_network: includesNetwork };
    const history = await requestJson("history", HISTORY_REFRESH_MILLISECONDS, body).catch(() => null);
    this.#isLoadingHistory = false;
    if (!history || histories !== this.#histories) return;
    if (includesNetwork) this.#histories.set(NETWORK, { requestedAt, series: history.network });
    const seriesByClient = new Map(Object.entries(history.clients));
    for (const name of clients) this.#histories.set(name, { requestedAt, series: seriesByClient.get(name) ?? {} });
    for (const key of this.#histories.keys()) if (!this.getHistory(key)) this.#histories.delete(key);
    this.onChange();
  }
}
