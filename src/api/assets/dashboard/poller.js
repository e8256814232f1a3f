// Reloads one resource periodically, and decides whether its last value is stale.

// Exceeds the 5 s that the server waits for a silent node or group before it responds.
const MAX_RESPONSE_SECONDS = 6;

// The wall clock also advances while the computer sleeps, and it may be set back.
const getSecondsSince = (time) => Math.abs(Date.now() - time) / 1000;

export class Poller {
  value = null;
  #options;
  #errorMessage = null;
  #requestTime = 0;
  #responseTime = 0;
  #isLoading = false;
  #generation = 0;

  // `options` has intervalSeconds, load(), render(value), and optionally getSuspensionReason().
  // While that returns a string, the value is stale and no request is sent.
  constructor(options) {
    this.#options = {getSuspensionReason: () => null, ...options};
  }

  getAgeSeconds() {
    return getSecondsSince(this.#responseTime);
  }

  // Returns null if the value is current. It depends on the clock, so no request has to fail first.
  getStalenessReason() {
    const {getSuspensionReason, intervalSeconds} = this.#options;
    const isOverdue = !this.value || this.getAgeSeconds() > intervalSeconds + MAX_RESPONSE_SECONDS;
    return getSuspensionReason() ?? this.#errorMessage ??
        (isOverdue ? `waiting for ${location.host}` : null);
  }

  // Discards the value and any response in flight, because the parameters of load() have changed.
  reset() {
    this.value = this.#errorMessage = null;
    ++this.#generation;
    this.requestRefresh();
  }

  requestRefresh() {
    this.#requestTime = 0;
  }

  async refreshIfDue() {
    const {getSuspensionReason, intervalSeconds, load, render} = this.#options;
    if (this.#isLoading || getSuspensionReason() ||
        getSecondsSince(this.#requestTime) < intervalSeconds) {
      return;
    }
    const generation = this.#generation;
    this.#isLoading = true;
    this.#requestTime = Date.now();
    try {
      const value = await load();
      if (generation === this.#generation) {
        render(value);
        this.value = value;
        this.#responseTime = Date.now();
        this.#errorMessage = null;
      }
    } catch (error) {
      this.#errorMessage = error.message;
    }
    this.#isLoading = false;
  }
}
