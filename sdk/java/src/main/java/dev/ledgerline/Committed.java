package dev.ledgerline;

import java.util.UUID;

/** The final outcome of a transaction that took effect. */
public record Committed(UUID id, Timestamp timestamp) {}
