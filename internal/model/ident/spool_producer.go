package ident

// SpoolProducerPrefix starts the producer name under which a spool uploads.
const SpoolProducerPrefix = "spool:"
