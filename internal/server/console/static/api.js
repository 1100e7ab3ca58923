// The calls to the node, and the credentials that go with them.

const POLL_TIMEOUT_MS = 8000;

export function logIn(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  sessionStorage.authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
}

// logOut loads the page anew, so that the next user sees nothing of this one's.
export function logOut(reason = "") {
  sessionStorage.clear();
  sessionStorage.logOutReason = reason;
  location.reload();
}

export const logOutReason = () => sessionStorage.logOutReason ?? "";
export const hasCredentials = () => Boolean(sessionStorage.authorization);

async function call(path, options) {
  const response = await fetch(path, { ...options, headers: { Authorization: sessionStorage.authorization } });
  const reply = await response.json();
  if (response.status === 401) logOut("The user, password or token is wrong, or no longer valid.");
  if (!response.ok) throw new Error(reply.message);
  return reply;
}

export const fetchOverview = (since) => call(`overview?since=${Math.floor(since)}`, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
export const runSQL = (text, signal = AbortSignal.timeout(POLL_TIMEOUT_MS)) => call("sql", { method: "POST", body: text, signal });
