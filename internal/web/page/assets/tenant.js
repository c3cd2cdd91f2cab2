// The tenant that the reader has chosen. A name may be several, such as "billing|shop".
import { byId } from "./dom.js";
import { read } from "./link.js";

/** Whom the reader's token is for, or else the default tenant. Like the next, it is empty until the gateway has joined. */
export const ownTenants = byId("own-tenants", HTMLMetaElement).content;
export const defaultTenant = byId("default-tenant", HTMLMetaElement).content;

export const tenantField = byId("tenant", HTMLInputElement);
tenantField.placeholder = ownTenants;

/** Whose the answer on show is. */
export const linkedTenant = () => read("tenant") || ownTenants;

/** Whom the next run is for. */
export const typedTenant = () => tenantField.value.trim() || ownTenants;

/** The reader's own leaves the field empty, since a browser suggests only the names that match a field's text. @param {string} name */
export function showTenant(name) {
  tenantField.value = name === ownTenants ? "" : name;
}
