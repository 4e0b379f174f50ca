# 4300: an Ack keeps the only frame of a pause out

**Found** by a model developer of the calls' cost, in `standard-disaster` with 7,000 UEs on 16 processors.

**How it showed.** An edge that was behind dropped 3,697 calls, nearly all by their downlink, though it is to leave each call a frame in every 100 ms. A counter in the phone sorted the silences of over 290 ms. In most, records had been shed, and others had been read that were no new frame.

**The cause.** When a call is due a frame, the edge reads its next stale record. That may be no frame, so it then read no other for 15 ms. While the far end pauses, its gateway's Acks come by themselves, twelve a second, and it sends one frame in 160 ms. One of those frames in six came just behind an Ack, and was shed. That is a silence of 320 ms, which ends the call.

**The fix.** A record of voice shows its serial in the clear. One that does is read whenever its call is due a frame. Only the others wait their 15 ms.

**The cost.** A late second copy, or a frame that the phone turns away, is read too while the call is due one.

**The test** is `TestShedding/the_Acks_of_a_call_whose_far_end_pauses_keep_none_of_its_few_frames_out`. Without the fix, 10 frames of 60 are lost.
