import { chromium } from "playwright-core";

import { runProgram } from "./cluster.js";

/** `openPage` opens a page with its own storage, whose uncaught errors go to `pageErrors`. */
export async function launchBrowser(testContext) {
  const executablePath = (await runProgram("which", ["chromium"])).stdout.trim();
  const browser = await chromium.launch({
    executablePath,
    args: ["--disable-gpu", "--disable-quic"],
  });
  const pageErrors = [];
  testContext.after(() => browser.close());
  const openPage = async () =>
    (await browser.newPage()).on("pageerror", (error) => pageErrors.push(error));
  return { openPage, pageErrors };
}

export async function signIn(page, apiKey) {
  await page.getByLabel("API key").fill(apiKey);
  await page.keyboard.press("Enter");
}
