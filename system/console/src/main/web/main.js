// The console's entry point: sign-in, navigation and routes.

import { h, render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { fetchJson, hasToken, SIGN_OUT_EVENT, signOut, storeToken } from "./api.js";
import { AuditLogPage } from "./audit.js";
import { CampaignEditPage } from "./campaign-edit.js";
import { CampaignListPage } from "./campaign-list.js";
import { CampaignDetailPage } from "./campaign-page.js";
import { ClusterPage } from "./cluster-page.js";
import { html, PageHeader } from "./components.js";
import { useAction } from "./hooks.js";
import { ImportPage } from "./import-page.js";
import { ListEditPage, ListsPage } from "./lists-page.js";
import { ManualPage } from "./manual-page.js";

const SECTIONS = [
  { name: "campaigns", label: "Campaigns" },
  { name: "lists", label: "Exclusion lists" },
  { name: "import", label: "Import", needsAdmin: true },
  { name: "audit", label: "Audit log" },
  { name: "cluster", label: "Cluster" },
  { name: "manual", label: "Runbook" },
];

/** @returns {{segments: string[], query: URLSearchParams}} */
function parseRoute() {
  const [path = "", query] = location.hash.slice(2).split("?");
  try {
    return { segments: (path || "campaigns").split("/").map(decodeURIComponent), query: new URLSearchParams(query) };
  } catch {
    // The address has a malformed escape.
    return { segments: [], query: new URLSearchParams() };
  }
}

/** @param {ReturnType<typeof parseRoute>} route @param {boolean} isAdmin @returns {Children} */
function selectPage({ segments: [section, id, action], query }, isAdmin) {
  if (section === "campaigns" && !id) {
    return h(CampaignListPage, { query, isAdmin });
  }
  if (section === "campaigns" && id && !action) {
    return h(CampaignDetailPage, { id, isAdmin });
  }
  if (isAdmin && (section === "new" || (section === "campaigns" && action === "edit"))) {
    return h(CampaignEditPage, { id, isNew: section === "new" });
  }
  if (isAdmin && section === "import") {
    return h(ImportPage, {});
  }
  if (section === "lists" && !id) {
    return h(ListsPage, { isAdmin });
  }
  if (section === "lists" || (isAdmin && section === "new-list")) {
    return h(ListEditPage, { id, isAdmin });
  }
  if (section === "audit") {
    return h(AuditLogPage, {});
  }
  if (section === "cluster") {
    return h(ClusterPage, {});
  }
  if (section === "manual") {
    return h(ManualPage, { name: id ?? "runbook", anchor: action });
  }
  return h(PageHeader, { title: "Page not found", subtitle: "The address is unknown, or needs an admin token." });
}

/** @param {{token: Token}} props */
function Shell({ token }) {
  const [route, setRoute] = useState(parseRoute);
  useEffect(() => {
    const updateRoute = () => setRoute(parseRoute());
    addEventListener("hashchange", updateRoute);
    return () => removeEventListener("hashchange", updateRoute);
  }, []);
  const pageKey = route.segments.join("/");
  useEffect(() => scrollTo({ top: 0, behavior: "instant" }), [pageKey]);
  const isAdmin = token.scope === "admin";
  const currentSection = { new: "campaigns", "new-list": "lists" }[route.segments[0] ?? ""] ?? route.segments[0];
  return html`
    <div class="shell">
      <aside class="sidebar">
        <div class="brand"><img src="icon.svg" alt="" width="28" height="28" />Saltmarsh</div>
        <nav aria-label="Sections">
          ${SECTIONS.filter(({ needsAdmin }) => isAdmin || !needsAdmin).map(
            ({ name, label }) =>
              html`<a href="#/${name}" aria-current=${name === currentSection && "page"}>${label}</a>`,
          )}
        </nav>
        <div class="account">
          <div class="text-truncate text-white">${token.name}</div>
          <div>${isAdmin ? "Admin token" : "Read-only token"}</div>
          <button type="button" class="btn btn-sm btn-outline-light mt-2" onClick=${() => signOut("")}>Sign out</button>
        </div>
      </aside>
      <main key=${pageKey}>${selectPage(route, isAdmin)}</main>
    </div>`;
}

function App() {
  const [token, setToken] = useState(/** @type {Token | null} */ (null));
  const [signOutReason, setSignOutReason] = useState("");
  const [isRestoring, setRestoring] = useState(hasToken);
  const signIn = useAction();
  const checkToken = () => signIn.run(async () => setToken(await fetchJson("tokens:self")));
  useEffect(() => {
    addEventListener(SIGN_OUT_EVENT, (event) => {
      setToken(null);
      setSignOutReason(/** @type {CustomEvent<string>} */ (event).detail);
    });
    if (isRestoring) {
      checkToken().then(() => setRestoring(false));
    }
  }, []);

  /** @param {SubmitEvent & {currentTarget: HTMLFormElement}} event */
  function submitToken(event) {
    event.preventDefault();
    setSignOutReason("");
    storeToken(String(new FormData(event.currentTarget).get("token")).trim());
    checkToken();
  }

  if (token || isRestoring) {
    return token && h(Shell, { token });
  }
  const message = signOutReason || signIn.error?.message;
  return html`
    <main class="sign-in">
      <form class="card card-body" onSubmit=${submitToken}>
        <h1 class="brand text-body p-0"><img src="icon.svg" alt="" width="36" height="36" />Saltmarsh</h1>
        ${message && html`<div class="alert alert-danger m-0" role="alert">${message}</div>`}
        <div>
          <label class="form-label" for="token">API token</label>
          <input id="token" name="token" type="password" class="form-control" required autofocus pattern=" *[!-~]+ *"
            autocomplete="current-password" aria-describedby="token-help" />
          <div id="token-help" class="form-text">An admin or read-only token. It is kept until you close this tab.</div>
        </div>
        <button type="submit" class="btn btn-primary" aria-busy=${signIn.isRunning}>Sign in</button>
      </form>
    </main>`;
}

render(h(App, {}), document.body);
