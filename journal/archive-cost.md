# The archive's CPU and throughput

The first version cost 23% more server CPU, and moved 81 takes a second without audio. The goals are 10% and 400.
