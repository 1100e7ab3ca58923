// The calls to the node, and the credentials that go with them.

const POLL_TIMEOUT_MS = 8000;

export function logIn(user, password) {
  const bytes = new TextEncoder().encode(`:${password}`);
  sessionStorage.user = user;
  sessionStorage.authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
}

// wipe takes everything off the page, and out of the fields that a browser would put back.
function wipe() {
  for (const field of document.querySelectorAll("input, textarea")) field.value = "";
  document.body.replaceChildren();
}

// logOut leaves the next user nothing of this one's, even if the node is slow to send the page anew.
// After a refusal the user's name stays, for the next try.
export function logOut(reason = "") {
  const user = lastUser();
  sessionStorage.clear();
  if (reason) Object.assign(sessionStorage, { logOutReason: reason, user });
  else history.replaceState(null, "", location.pathname);
  wipe();
  location.reload();
}

// A page that is left may be kept for the Back button, and the user have changed by then.
addEventListener("pagehide", wipe);
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

// A Refusal is an error that the node has answered with.
export class Refusal extends Error {}

export const logOutReason = () => sessionStorage.logOutReason ?? "";
export const lastUser = () => sessionStorage.user ?? "admin";
export const hasCredentials = () => Boolean(sessionStorage.authorization);

async function call(path, options) {
  const headers = { ...options.headers, "Authorization": sessionStorage.authorization, "Shoal-User": encodeURIComponent(lastUser()) };
  const response = await fetch(path, { ...options, cache: "no-store", headers });
  const reply = await response.json();
  if (response.status === 401) logOut("The user, password or token is wrong, or no longer valid.");
  if (!response.ok) throw Object.assign(new Refusal(reply.message), { status: response.status });
  return reply;
}

export const fetchOverview = (since) => call(`overview?since=${Math.floor(since)}`, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
// runSQL is for the page's own queries, since a browser may send a request twice. runOnce takes what fetchTicket gave.
export const runSQL = (text) => call("sql", { method: "POST", body: text, signal: AbortSignal.timeout(POLL_TIMEOUT_MS), headers: { "Shoal-Poll": "1" } });
export const fetchTicket = (signal) => call("ticket", { method: "POST", signal });
export const runOnce = (text, { ticket }, signal) => call("sql", { method: "POST", body: text, signal, headers: { "Shoal-Ticket": ticket } });
