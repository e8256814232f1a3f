// Sends GET requests to the API.

import {getToken, recordAcceptance, signOutAfterRefusal} from "./session.js";

// Exceeds the server's operation_timeout, so a retry never joins an operation that still runs.
const REQUEST_TIMEOUT_MS = 35000;
const MAX_PAGE_SIZE = 10000;

export async function fetchResource(path, parameters = {}) {
  const query = Object.entries(parameters).filter(([, value]) => value !== "")
      .map((entry) => entry.map(encodeURIComponent).join("="));
  const response = await fetch(`v1/${path}?${query.join("&")}`, {
    headers: {Authorization: `Bearer ${getToken()}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch((cause) => {
    throw new Error(`${location.host} does not answer`, {cause});
  });
  if (response.status === 401) {
    signOutAfterRefusal();
  }
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.error.message), {code: body.error.code});
  }
  recordAcceptance(response.headers.get("Caldera-Volume-Prefix"));
  return body;
}

export async function fetchAllPages(path, parameters = {}) {
  const items = [];
  for (let after = ""; after !== null;) {
    const page = await fetchResource(path, {...parameters, limit: MAX_PAGE_SIZE, after});
    items.push(...page.items);
    after = page.next;
  }
  return items;
}
