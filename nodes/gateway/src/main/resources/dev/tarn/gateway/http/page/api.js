// Calls to the gateway that served this page.

const TIMEOUT_MS = 10_000;

// Kept in memory only.
let token = null;

export function signIn(secret) {
  token = secret;
}

/** Keeps a 64-bit integer's digits, which a JavaScript number would round. */
const exact = (key, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) && JSON.rawJSON ? JSON.rawJSON(context.source) : value;

async function call(path, options, reviver) {
  const headers = {'Content-Type': 'application/json', ...(token && {Authorization: `Bearer ${token}`})};
  // With credentials, each refused refresh would open the browser's own password dialog.
  const response = await fetch(path, {...options, headers, credentials: 'omit', signal: AbortSignal.timeout(TIMEOUT_MS)});
  const body = JSON.parse(await response.text(), reviver);
  if (!response.ok) throw Object.assign(new Error(body.error.message), {status: response.status});
  return body;
}

export const overview = () => call('v1/status', {cache: 'no-store'});

export const get = (dataset, key) =>
  call(`v1/datasets/${encodeURIComponent(dataset)}/get`, {method: 'POST', body: JSON.stringify({keys: [key]})}, exact);
