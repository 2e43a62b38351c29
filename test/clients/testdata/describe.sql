\pset format unaligned
\d "User"
\d+ orders
\d events
\d+ revenue
\d daily
\d orders_pkey
\d invoice_number
\d drizzle.*
\df touch
\df list_orders
\sf list_orders
\sv revenue
\dT "Role"
\dx
\d bookings
\d+ paid
\d address
\dD
