export * from "./generated/ledgerline/v1/ledgerline.js";
