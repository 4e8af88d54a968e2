// Keeps what one user leaves in a tab, in its history and in other tabs, from the next user.
import { getToken, setToken } from "../api.js";

const OWNER_KEY = "docfed.owner";
const signOutChannel = new BroadcastChannel("docfed.sign-out");

/** The query in an entry of the history belongs to the user who was signed in when it was shown. */
export function removeForeignLink() {
  const owner = history.state?.owner;
  if (owner !== undefined && owner !== sessionStorage.getItem(OWNER_KEY)) {
    history.replaceState(null, "", location.pathname);
  }
}

export function markHistoryEntry() {
  history.replaceState({ owner: sessionStorage.getItem(OWNER_KEY) }, "");
}

/** Returns false if the tab held another user's data, in which case it is cleared and reloaded. @param {User} user */
export function claimTab(user) {
  const owner = sessionStorage.getItem(OWNER_KEY);
  const isReusable = owner === null || owner === user.name;
  if (!isReusable) {
    const token = getToken();
    sessionStorage.clear();
    setToken(token);
  }
  sessionStorage.setItem(OWNER_KEY, user.name);
  if (!isReusable) location.reload();
  return isReusable;
}

function clearTab() {
  sessionStorage.clear();
  history.replaceState(null, "", location.pathname);
  location.reload();
}

/** Signs the user out of every tab. @param {User} user */
export function endSession(user) {
  signOutChannel.postMessage(user.name);
  clearTab();
}

signOutChannel.onmessage = ({ data: userName }) => userName === sessionStorage.getItem(OWNER_KEY) && clearTab();
// A page from the back-forward cache may show the data of a user who has signed out since.
window.addEventListener("pageshow", (event) => event.persisted && location.reload());
