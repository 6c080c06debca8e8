// Periodic requests whose results expire, so that an old state is never shown as the current one.

const INTERVAL_MS = 2000;
/** How long after the start of its request a value counts as current. A node may wait 2.5 s for a peer that hangs. */
const MAX_AGE_MS = 6000;
const TICK_MS = 250;

export class Poller {
  /** The current value, or null if it is unknown. */
  value = null;
  /** Why the value is unknown. It is empty until the first request ends. */
  error = "";
  #valueTime = 0;
  #requestTime = 0;
  #controller = null;

  /** `fetchValue` takes an `AbortSignal`. `render` is called whenever `value` or `error` may have changed. */
  constructor(fetchValue, render) {
    Object.assign(this, { fetchValue, render });
    setInterval(() => this.#checkTime(), TICK_MS);
    document.addEventListener("visibilitychange", () => this.#checkTime());
  }

  /** Discards the value and the request in progress, because the request's parameters have changed. */
  restart() {
    this.#controller?.abort();
    [this.#controller, this.#requestTime] = [null, 0];
    this.#setState(null, "");
  }

  // Timers are throttled in a hidden tab and stop while the computer sleeps, so ages come from the wall clock.
  #checkTime() {
    const computeAge = (time) => Math.abs(Date.now() - time);
    if (this.value !== null && computeAge(this.#valueTime) > MAX_AGE_MS) {
      this.#setState(null, `No response from ${location.host} since ${new Date(this.#valueTime).toLocaleTimeString()}.`);
    }
    if (computeAge(this.#requestTime) > MAX_AGE_MS) this.#controller?.abort();
    if (!this.#controller && !document.hidden && computeAge(this.#requestTime) >= INTERVAL_MS) this.#sendRequest();
  }

  async #sendRequest() {
    const controller = (this.#controller = new AbortController());
    const time = (this.#requestTime = Date.now());
    const [result] = await Promise.allSettled([this.fetchValue(controller.signal)]);
    if (this.#controller !== controller) return;
    this.#controller = null;
    if (result.status === "rejected") {
      this.#setState(null, result.reason.message);
    } else if (Date.now() - time <= MAX_AGE_MS) {
      this.#valueTime = time;
      this.#setState(result.value, "");
    }
  }

  #setState(value, error) {
    Object.assign(this, { value, error });
    this.render();
  }
}
