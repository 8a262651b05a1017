// Authenticated requests to the coordinator that served the page.

const TOKEN_KEY = "stagger-token";

export class SignInRequiredError extends Error {}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

export function clearToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

export function getFragment() {
  return new URLSearchParams(location.hash.slice(1));
}

/** Moves a token from the URL fragment to session storage, so that a copied link lacks it. */
export function takeTokenFromUrl() {
  const fragment = getFragment();
  if (fragment.has("token")) {
    setToken(fragment.get("token"));
    fragment.delete("token");
    history.replaceState(null, "", `#${fragment}`);
  }
}

const usesTls = location.protocol === "https:";
let coordinatorId;
let processToken;

async function signLines(...lines) {
  const encoder = new TextEncoder();
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const secret = encoder.encode(getToken());
  const key = await crypto.subtle.importKey("raw", secret, algorithm, false, ["sign"]);
  const signature = await crypto.subtle.sign("HMAC", key, encoder.encode(lines.join("\n")));
  return btoa(String.fromCharCode(...new Uint8Array(signature)));
}

/** Without TLS, another process may have taken over the port. See ServerProof.java. */
async function authenticateServer() {
  const nonce = crypto.randomUUID();
  const proof = await fetchJson(`/v1/proof?${nonce}`);
  coordinatorId ??= proof.id;
  if (proof.signature !== (await signLines("server", coordinatorId, proof.serverNonce, nonce))) {
    throw new SignInRequiredError("The cluster rejects this token.");
  }
  processToken = await signLines("client", proof.serverNonce);
}

export async function fetchResponse(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${usesTls ? getToken() : processToken}` },
    redirect: "error",
    signal: AbortSignal.timeout(30_000),
  });
  if (response.status === 401) {
    throw new SignInRequiredError("The cluster rejects this token.");
  }
  if (!response.ok) {
    throw new Error((await response.json()).error.message);
  }
  return response;
}

export async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

/** Throws unless this coordinator leads, and opens the leader's page if there is another. */
export async function requireLeader() {
  if (!usesTls) {
    await authenticateServer();
  }
  const coordinator = await fetchJson("/v1/coordinator");
  if (coordinator.leader) {
    return;
  }
  if (coordinator.leaderUrl && coordinator.leaderUrl !== coordinator.url) {
    const fragment = getFragment();
    fragment.set("token", getToken());
    location.replace(`${coordinator.leaderUrl}/#${fragment}`);
  }
  throw new Error(`${coordinator.id} is waiting for a leader`);
}
