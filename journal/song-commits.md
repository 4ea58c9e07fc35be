# One commit point for a song

## Problem

A song was five objects under its id, which an addition and a deletion both wrote. They could interleave to a song without a track, and a failed deletion left half a song. The object store has no compare-and-swap, only "create if absent".

## Options

| Option | Assessment |
|---|---|
| A lock in etcd | A paused holder's write still lands later, and songs would need etcd. Not built |
| One object per song | A rename or new lyrics would copy the track. Not built |
| Parts per addition, and each addition replaces the entry | A rename must carry the lyrics over, and races with a deletion or a post of them. It also cuts running downloads, and two renames leave one set of parts for good. Not built |
| **Parts per addition, and an entry that is only created and deleted** | Chosen |

With that, adding an existing song is a write of one part, the title, and lyrics are another. If a deletion overtakes such a write, the write is ordered before it, and the writer removes its object when it finds the entry gone.

A list would need a second read per song for its title. It lists the title objects instead, because few songs have one.

A deletion removes the entry first, so its retry would not know which parts remain. It therefore writes an empty note with the addition's name beforehand. Parts are deleted only for a note whose addition has no entry, and an addition never gets its entry back.

## Checksums

The entry has only the SHA-256 of the whole track, while renditions read ranges. Hashes per 64 KiB in the entry would make each page of the list several hundred kB larger, and songs of earlier releases could not get them without a rewrite of their entry.
So they are in the index, which can be computed again from a track that matches the entry. One rule then covers an earlier release's song and a damaged index.

## Left out

Nothing removes the parts of an addition that crashed before its commit, because no reader can know that its entry will not still arrive.
