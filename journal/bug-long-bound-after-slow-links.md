# The leaders' bound reaches 19 minutes after a spell of slow links

Open. One seed of 5,000 found it: 7601286. Its plan passes at 5506e895, though the formula below is there too.

For a minute every link takes up to 2.8 s and loses 30%, and one validator of four is wiped. After the healing no block commits, and validator 0 logs a bound of 1,127 s.

**The likely cause,** from the log and the code. The bound is (an allowance + 3 round trips) times a growth. `Backoff::strike` raised the growth to about 130 to get 20 s, while the measured round trip was still 2 ms.
A round trip of 2.8 s then gives 1,127 s, so one slowness is counted twice. With the wiped validator out, a failed term cannot end without validator 0.

**To try:** let the growth multiply only the allowance, and add the round trips.
