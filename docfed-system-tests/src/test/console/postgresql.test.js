// Amendments of the treasury, whose rows are in PostgreSQL.
import assert from "node:assert/strict";
import { clickButton, getCard, openConsole, testInBrowser, waitForText } from "./support/browser.js";
import { createDossier, queryTreasury } from "./support/federation.js";
import { fillEditor, previewAndCommit } from "./support/pages.js";

const PAYMENT = { tax_type: "DUTY", status: "UNPAID", amount: "900", due_date: "2026-04-01" };

/** Creates a dossier with the payments 1 and 2. */
async function createUnpaidDossier() {
  return (await createDossier({ payments: [1, 2].map((number) => ({ payment_number: number, ...PAYMENT })) })).id;
}

/** @param {string} id */
function readStoredPayments(id) {
  return queryTreasury(
    `SELECT string_agg(concat_ws(' ', payment_number, status, amount, paid_at AT TIME ZONE 'UTC'), ', ' ORDER BY payment_number)
     FROM payments WHERE dossier_id = ${id}`,
  );
}

testInBrowser(
  "an update, a delete and an insert reach the database, after the preview names unmapped rows",
  async (page) => {
    const id = await createUnpaidDossier();
    await queryTreasury(
      `CREATE TABLE receipts (dossier_id bigint, payment_number integer,
       FOREIGN KEY (dossier_id, payment_number) REFERENCES payments ON DELETE CASCADE);
     INSERT INTO receipts VALUES (${id}, 2), (${id}, 2)`,
    );
    await openConsole(page, `#/document/${id}`);
    const amendButtons = getCard(page, "Payments").getByRole("button", { name: "Amend" });
    await amendButtons.first().click();
    await fillEditor(page, { Status: "PAID", Amount: "900.50", "Paid at": "2026-03-29 02:30" });
    await amendButtons.last().click();
    await page.getByLabel("Delete this item").last().check();
    await clickButton(getCard(page, "Payments"), "Add");
    await fillEditor(page, { "Payment number": "3", "Tax type": "VAT", Status: "PAID", Amount: "5" });
    await fillEditor(page, { "Due date": "2026-05-01" });
    await clickButton(page, "Preview");
    await waitForText(page.locator(".outcome"), "treasury deletes 2 rows of receipts");
    await previewAndCommit(page);
    await getCard(page, "Payments").getByText("900.50").waitFor();
    assert.equal(await readStoredPayments(id), "1 PAID 900.50 2026-03-29 02:30:00, 3 PAID 5.00");
    assert.equal(await queryTreasury("SELECT count(*) FROM receipts"), "0");
  },
);

testInBrowser("the database's refusal names its constraint, and a corrected value commits", async (page) => {
  const id = await createUnpaidDossier();
  await queryTreasury("ALTER TABLE payments ADD CONSTRAINT amount_not_13 CHECK (amount <> 13) NOT VALID");
  await openConsole(page, `#/document/${id}`);
  await clickButton(getCard(page, "Payments"), "Amend");
  await fillEditor(page, { Amount: "13" });
  await clickButton(page, "Preview");
  await waitForText(page.getByRole("alert"), /^Source treasury .*amount_not_13.*\. Nothing was saved\./s);
  await fillEditor(page, { Amount: "14" });
  await previewAndCommit(page);
  await getCard(page, "Payments").getByText("14.00").waitFor();
  assert.equal(await readStoredPayments(id), "1 UNPAID 14.00, 2 UNPAID 900.00");
});
