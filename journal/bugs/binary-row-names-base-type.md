# A binary row value named the base type of a domain field

**Found by** an independent tester (a model).

**How it showed.** asyncpg raised `OutdatedSchemaCacheError` for a row value with a field of a domain type.

**Cause.** The OID before the field was that of the base type, and the driver compares it with `pg_attribute`.

**Fix.** A named row type sends the domain's OID. An anonymous record keeps the base type's, which drivers can decode without a lookup. There is no cost.

**Tests.** `TestBinaryRowNamesDomainOfField`, and test/bugs/clients/binary_record_reports_base_type_of_domain.
