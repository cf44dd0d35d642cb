// The shop's HTTP API. It keeps no state, so any number of these processes can serve the same users.

import { createHmac, timingSafeEqual } from "node:crypto";
import { type IncomingMessage, type Server, createServer } from "node:http";
import { json } from "node:stream/consumers";

import { type Home, KenvatError } from "kenvat-client";

import { NotFoundError, RequestScope } from "./names.js";
import { ExpiredRequestError } from "./repeats.js";
import * as shop from "./shop.js";

interface Request {
  user: string;
  id: string;
  body: Record<string, unknown>;
}

interface Route {
  needsStaff?: boolean;
  handleRequest(scope: RequestScope, request: Request): Promise<object | void>;
}

const NAME_PATTERN = "[a-z0-9_-]{1,64}";
const PATH_PATTERN = new RegExp(`^(/v2)?/users/(${NAME_PATTERN})(/[a-z-]+)?(?:/([A-Za-z0-9_-]{1,128}))?$`);
const MAX_BODY_BYTES = 16_384;
/** After any other error the outcome may be unknown, and the caller should repeat its request. */
const STATUS_BY_CODE: Record<string, number> = {
  Conflict: 409,
  Forbidden: 403,
  InvalidArgument: 422,
  InvalidRequest: 422,
  LimitExceeded: 422,
};
/** A frozen ledger answers `Forbidden`, but leaves the key unused, so a repeat can pay. */
const FROZEN_PATTERN = /^the \w+ has frozen /;

class HttpError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

function parseInteger(value: unknown, field: string): bigint {
  if (typeof value === "number" && Number.isSafeInteger(value) && value > 0) return BigInt(value);
  throw new HttpError(400, `${field} must be a positive integer`);
}

function parseOrder({ seats, max_price }: Request["body"]) {
  if (!Array.isArray(seats)) throw new HttpError(400, "seats must be an array");
  return { seats: seats.map((seat) => parseInteger(seat, "a seat")), maxPrice: parseInteger(max_price, "max_price") };
}

function parseGift({ recipient, amount, memo }: Request["body"]) {
  if (typeof recipient !== "string") throw new HttpError(400, "recipient must be a user's name");
  if (memo !== undefined && typeof memo !== "string") throw new HttpError(400, "memo must be text");
  return { recipient, amount: parseInteger(amount, "amount"), memo };
}

async function readBody(request: IncomingMessage): Promise<Request["body"]> {
  const sizeBytes = Number(request.headers["content-length"] ?? (request.headers["transfer-encoding"] ? NaN : 0));
  if (!(sizeBytes <= MAX_BODY_BYTES)) throw new HttpError(413, `Content-Length must be at most ${MAX_BODY_BYTES}`);
  const body = sizeBytes === 0 ? {} : await json(request).catch(() => undefined);
  if (typeof body !== "object" || body === null) throw new HttpError(400, "the body must be a JSON object");
  return body as Request["body"];
}

function getErrorStatus(error: unknown): number {
  if (error instanceof KenvatError)
    return FROZEN_PATTERN.test(error.message) ? 503 : (STATUS_BY_CODE[error.code] ?? 503);
  if (error instanceof ExpiredRequestError) return 410;
  return error instanceof HttpError ? error.status : error instanceof NotFoundError ? 404 : 500;
}

/** All amounts of this shop are below 2⁵³. */
export const formatJson = (value: unknown) =>
  JSON.stringify(value, (_, field: unknown) => (typeof field === "bigint" ? Number(field) : field));

/** `staffSecret` is the staff's bearer token. A user's is derived from it, in place of a real login. */
export function createShopServer(home: Home, staffSecret: string, handleSessionEnd: (error: Error) => void): Server {
  const signText = (text: string) => createHmac("sha256", staffSecret).update(text).digest();
  const getAccessToken = (user: string) => signText(`user ${user}`).toString("hex");
  const routes: Record<string, Route> = {
    "PUT /": {
      needsStaff: true,
      handleRequest: (scope, { user }) => shop.createUser(scope, user).then(() => ({ token: getAccessToken(user) })),
    },
    "PUT /top-ups/ID": {
      needsStaff: true,
      handleRequest: (scope, { user, id, body }) =>
        shop.topUpWallet(scope, user, id, parseInteger(body.amount, "amount")),
    },
    "GET /": { handleRequest: (scope, { user }) => shop.describeUser(scope, user) },
    "POST /logins": { handleRequest: (scope, { user }) => shop.createLogin(scope, user) },
    "GET /statement": { handleRequest: (scope, { user }) => shop.readStatement(scope, user) },
    "PUT /gifts/ID": { handleRequest: (scope, { user, id, body }) => shop.sendGift(scope, user, id, parseGift(body)) },
    "PUT /orders/ID": {
      handleRequest: (scope, { user, id, body }) => shop.placeOrder(scope, user, id, parseOrder(body)),
    },
    "GET /orders/ID": { handleRequest: (scope, { user, id }) => shop.waitForOrder(scope, user, id) },
  };

  const routeRequest = async (request: IncomingMessage) => {
    const [, version, user, collection = "/", id = ""] = PATH_PATTERN.exec(request.url ?? "") ?? [];
    const route = routes[`${request.method} ${collection}${id && "/ID"}`];
    if (!user || !route) throw new HttpError(404, "the method or the path is unknown");
    const hasToken = (token: string) =>
      timingSafeEqual(signText(request.headers.authorization ?? ""), signText(`Bearer ${token}`));
    if (!hasToken(staffSecret) && (route.needsStaff || !hasToken(getAccessToken(user)))) {
      throw new HttpError(401, "the bearer token does not permit this request");
    }
    const body = await readBody(request);
    const handleRequest = (scope: RequestScope) => {
      scope.hasUnversionedPath = !version;
      return route.handleRequest(scope, { user, id, body });
    };
    return (await RequestScope.run(home, handleRequest)) ?? {};
  };

  return createServer((request, response) => {
    const sendJson = (status: number, body: object) =>
      response.writeHead(status, { "Content-Type": "application/json" }).end(`${formatJson(body)}\n`);
    routeRequest(request).then(
      (result) => sendJson(200, result),
      (error: Error) => {
        sendJson(getErrorStatus(error), { error: error.message });
        if (error instanceof KenvatError && error.code === "SessionEnded") handleSessionEnd(error);
      },
    );
  });
}
