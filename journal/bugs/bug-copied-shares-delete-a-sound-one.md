# Copying shares in, or mounting them late, deleted a sound share

Found by the independent test of history. It broke D19 and R1.

**Cause.** A start deleted shares by name: those with an `.unfinished` mark, and those whose next generation's name existed. Marks name no seat, so another validator's mark deleted this one's share. And a rebuild that found its names taken by files that had come back marked them unfinished, stopped the node by writing to them, and so had the next start delete them.

**Fix.** A start removes only marked files from which the disk has shown that nothing can be read. Among generations the shelf chooses by content, and removes the others once it has read the chosen one in whole. A draft whose names are taken writes nothing, and the files are entered in the catalogue.

**Cost.** A share beside another seat's mark is read in whole at each start.

**Tests.** `no_mark_hides_or_deletes_a_sound_share`, `a_draft_leaves_alone_the_shares_that_came_while_it_was_begun` and `a_later_generation_that_is_cut_short_rotten_or_only_a_second_share_hides_no_sound_one`.
