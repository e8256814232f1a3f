// Keeps the API token in the tab's sessionStorage.

import {getElement} from "./dom.js";

export const getToken = () => sessionStorage.token;

// Returns null unless the token is limited to the volumes with a prefix.
export const getVolumePrefix = () => sessionStorage.volumePrefix || null;

export function recordAcceptance(volumePrefix) {
  if (getToken()) {
    sessionStorage.volumePrefix = volumePrefix ?? "";
  }
}

export function signOutAfterRefusal() {
  if (getToken()) {  // Several requests may be refused before the reload.
    signOut("volumePrefix" in sessionStorage ? "The token has been revoked, or has expired."
                                             : "The token is invalid, revoked or expired.");
  }
}

// The reload also discards all data of the cluster.
export function signOut(errorMessage = "") {
  sessionStorage.clear();
  if (errorMessage) {
    sessionStorage.errorMessage = errorMessage;
  }
  location.reload();
}

export function showLoginForm() {
  getElement("login-error").textContent = sessionStorage.errorMessage ?? "";
  sessionStorage.clear();
  getElement("login").onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.token = getElement("token").value.trim();
    location.reload();
  };
  getElement("login").hidden = false;
  getElement("token").focus();
}
