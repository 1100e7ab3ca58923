// The calls to the node, and the credentials that go with them.

export class Unauthorized extends Error {}

export function logIn(user, password) {
  const bytes = new TextEncoder().encode(`${user}:${password}`);
  sessionStorage.authorization = `Basic ${btoa(String.fromCharCode(...bytes))}`;
}

export const logOut = () => sessionStorage.clear();
export const hasCredentials = () => Boolean(sessionStorage.authorization);

async function call(path, options) {
  const response = await fetch(path, { ...options, headers: { Authorization: sessionStorage.authorization } });
  const reply = await response.json();
  if (response.status === 401) throw new Unauthorized("The user, password or token is wrong.");
  if (!response.ok) throw new Error(reply.message);
  return reply;
}

export const fetchOverview = (since) => call(`overview?since=${Math.floor(since)}`);
export const runSQL = (text) => call("sql", { method: "POST", body: text });
