# In a long overload a hot sender got a third of its connection, not half

Found by a comparison with the code at c475940. It broke P6.

**How it showed.** In the outside check's `starved`, one client offers 6,500 a second to a core that carries about 4,500, and 31% of them are one sender's. At c475940, 7 and 162 of that sender's fares expired in two runs.
With the fixes since, 23,847 and 30,313 did. In the second pair it had 42% of the fares that were ordered in time, and then 36%.

**One cause.** [Overtaken riders got a flow of their own](bug-shared-connection.md), as a third beside a connection's riders and its hot senders. Once an overload has lasted for most of a fare's life, an honest client's oldest
are always about to expire, so its newer ones fill that flow. The riders then had two thirds of the turns and of the room. A fair share is 80% of a half.

**Fix.** The two flows of riders share the riders' half.

**Open: the fix did not show in `starved`.** Dev builds ran side by side on a crowded machine, with 5,000 offered a second and about 2,700 ordered in time. Without the fix 28,786 of the hot sender's 105,139 fares expired,
and with it 31,505 of 104,378. It offered more than half of what was carried, so some had to. But it had 40% of the fares ordered in time in both runs. With the fix it had 49 or 50% of 30 blocks after the first outage,
and only 36% of 20 blocks after the second. So there may be another cause, and no test shows it yet. Against the scripted tests' fair gateways the Rust client gives a hot sender its half.
The load tool was short of CPU in those runs. Next we would count the hot sender's `sender_throttled` refusals: a fare that expires in a lane is charged to its sender as waste, which hardly touches riders.

**Cost.** Beside a busy hot sender, each flow of riders gets a quarter of the connection, where it got a third. Without one nothing changes.

**Test.** `a_hot_sender_keeps_half_of_its_connection_beside_riders_both_old_and_new`. Without the fix the hot sender gets 1,600 of 4,800 places.
