# Reading a take for every range request

See [the manual](../docs/sharing.md#durability).
