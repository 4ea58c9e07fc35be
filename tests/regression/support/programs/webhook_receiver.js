// Usage: node webhook_receiver.js PORT SECRET
// Verifies each request with the library of the Standard Webhooks project, and prints it as one line
// of JSON. The path /redirect is answered with a redirect, and /silent never.
import http from "node:http";
import { text } from "node:stream/consumers";

import { Webhook } from "standardwebhooks";

const [port, secret] = process.argv.slice(2);
const webhook = new Webhook(secret);

async function handleRequest(request, response) {
  const record = { target: request.url, id: request.headers["webhook-id"] };
  try {
    record.payload = webhook.verify(await text(request), request.headers);
  } catch (error) {
    record.error = error.message;
  }
  console.log(JSON.stringify(record));
  if (request.url === "/redirect") response.writeHead(307, { Location: "/followed" }).end();
  else if (request.url !== "/silent") response.writeHead(record.error ? 401 : 204).end();
}

http.createServer(handleRequest).listen(Number(port), "127.0.0.1");
