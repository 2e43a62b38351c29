# Loading the fleet with its backup

## The questions for many machines

One machine cannot answer these, because its processors are the limit long before the fleet's load per node is reached.

1. With pools that grow, the shipped HAProxy and a store that takes 60 ms per PUT, what do the setup and the real test give at 83917fea? An eighth of the fleet answers that.
2. Do the new uploader and placement load the fleet without a stall or a storm, and does routing by name beat HAProxy? First an eighth, and then the full size,
   because 83917fea loaded an eighth and stalled only at 908,000 databases.
