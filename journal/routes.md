# Routes

A client races its routes to dial, leaves a silent one by RFC 9000 migration, and returns to a better one. The design is that of
`journal/prototypes/routes/paths.patch` in 67a860a7.
