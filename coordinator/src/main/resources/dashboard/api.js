// Authenticated requests to the coordinator that served the page.

const TOKEN_KEY = "stagger-token";

export class SignInRequiredError extends Error {}

export class UnreachableError extends Error {}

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

export async function fetchResponse(path) {
  // No request can carry other characters in a header.
  if (!/^[!-~]+$/.test(getToken())) {
    throw new SignInRequiredError("This token is incomplete or mistyped.");
  }
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${getToken()}` },
    redirect: "error",
    signal: AbortSignal.timeout(30_000),
  }).catch((error) => {
    throw new UnreachableError(error.message);
  });
  if (response.status === 401) {
    throw new SignInRequiredError("The cluster rejects this token.");
  }
  if (!response.ok) {
    const { error } = await response.json();
    throw new Error(error.message, { cause: error.code });
  }
  return response;
}

export async function fetchJson(path) {
  return (await fetchResponse(path)).json();
}

/** Opens this page on the coordinator at `url`, signed in. */
export function openCoordinator(url) {
  const fragment = getFragment();
  fragment.set("token", getToken());
  location.replace(`${url}/#${fragment}`);
}
