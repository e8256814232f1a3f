// Keeps the API token in the tab's sessionStorage.

import {getElement} from "./dom.js";

export const getToken = () => sessionStorage.token;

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
